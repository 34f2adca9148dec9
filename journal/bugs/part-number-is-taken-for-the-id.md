# A drawing's number was taken for the part's id

**Found by.** A model that tested the clients of release 4, and had written none of them. It was a lead, and the test below showed it.

**How it showed.** A short file with `Part Number,Piece,Result` gave one label for each type of part.

**Cause.** Only a column with over ten rows to an id was doubted.

**Fix.** Under a name such as `Part Number`, the import asks if another column has more different ids.

A later tester found the same with row numbers under `S/N`, which labelled 12 parts that nobody had inspected. A column that counts the rows is now doubted under any name.

**Test.** `TestAColumnOrWordThatMayMeanTheOppositeIsAskedAbout`.

**Cost.** A file with true ids under that name, several rows to a part and a column of row numbers needs `--part-column` once.
