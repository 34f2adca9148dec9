# A review in another language was ignored

**Found by.** A model that tested the clients of release 4, and had written none of them. It was a lead, and the test below showed it.

**How it showed.** Beside `result`, a column `Revisión` with `defectuoso` was left out, and the part saved as good.

**Cause.** Only English and German words made a column a possible result.

**Fix.** So does a value that begins like the word for a defect in the Romance languages. That is one more list, and [a column in words that no list has](../label-files.md#what-stays-impossible) still cannot be told from a harmless one.

**Test.** `TestAColumnOrWordThatMayMeanTheOppositeIsAskedAbout`.

**Cost.** Such a file needs `--result-column`.
