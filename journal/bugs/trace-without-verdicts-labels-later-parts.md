# A trace without `second_opinion` labelled later parts

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** 10 of 10 good parts that had reused the ids were labelled defective.

**Cause.** Only that column with `node` showed that `time` is the verdict's.

**Fix.** `time` beside `node` shows it too.

**Test.** `TestATraceWithoutItsVerdictsStillNamesItsParts`.

**Cost.** Another file with those names needs `--judged-column ''`. With `node` deleted too, `time` cannot be told from the inspection's.
