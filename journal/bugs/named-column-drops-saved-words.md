# The command that kestrel suggested turned a saved mapping round

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** The plant had saved `--defective accepted --good rejected`. A later file drew a question, whose answer `--result-column status` saved every defect as good, with exit 0.

**Cause.** `Mapping.over` took any named column for another one if the saved mapping named none, and dropped its words.

**Fix.** Such a mapping was made on a column with a usual name, so its words stay for that column. If the header has two such, the command asks for the words.

**Test.** `TestNamingTheResultsColumnKeepsItsSavedWords`.

**Not taken.** Saving the column with the words. A named column is never asked about again, so a later file's review would be ignored.

**Cost.** A header with two such columns needs one more answer. This was read from the fix, and not measured.
