# A trace without `second_opinion` labelled later parts

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** 10 of 10 good parts that had reused the ids were labelled defective.

**Cause.** Only that column with `node` showed that `time` is the verdict's.

**Fix.** The import asks if a header has a trace's `part` and `time`, and its `node`, `second_opinion` or `score`, in its spelling. The first fix took any `time` beside `node` for the verdict's. Another tester showed that this sent a lab's own labels to other parts.

**Test.** `TestAColumnOrWordThatMayMeanTheOppositeIsAskedAbout` and `TestALabsOwnTimeIsNotTakenForATraces`.

**Cost.** Such a file needs `--judged-column` once. With all three deleted, `time` cannot be told from the inspection's.
