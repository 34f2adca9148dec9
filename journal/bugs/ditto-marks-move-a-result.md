# Stray quotes in two neighbouring rows gave one part the other's result

**Found by.** A model that tested the clients, on real processes.

**How it showed.** `A-2,l01,",OK` above `A-3,l01,",NOK` imported with exit 0. A-2 was saved as defective, and A-3 got no label.

**Cause.** By CSV's rules the two rows are one. The check for that looked for a whole row or a result in the cell's later lines. Left of the result, the cell has only the end of one row and the start of the next.

**Fix.** A cell is also refused if its first line has a result just where its row's would be, or nothing but separators, and its last line has the cells that would come before it.

**Test.** `TestFilesThatCouldBeMisreadAreRefused` failed before for four such files. `TestFilesThatRelease2ReadRightlyStillImport` has notes of two lines with commas and `OK` in them. The tester's script passes.

**Cost.** A true note of two lines is refused if both lines have that shape.

**Second look.** A model that tested this fix had `"burr, see photo,OK` import as before, since the note's comma moves the result. And the fix refused right notes such as `cleaned, ok` above `remeasured, in spec`.
The result may now come at any later place, and the cell must also have an id where the swallowed one would be: text that has a digit and a space just if its row's id has. Both tests failed before for these files.
That let random ids through of which only one has a digit, and quotes in the ids themselves, as the same tester showed. Text of the id's length now counts as an id too, and so does the id's own cell.
Two rows whose ids differ both in kind and in length are still joined, as in release 2: they have the shape of a right note. `TestJoinedRowsWithUnlikeIDsAreRefused` is expected to fail.
The length has a cost, which another tester showed: a right note such as `cleaned, ok` above `burr, left side` is refused beside the id `1001`. It stays, since the other choice saves a wrong label.

**A row that ends at its quote.** A tester, a model, had `F-1,"` above `F-2,",NOK` import as one row, with F-1 defective. The first row has no result, so nothing had the shape of a row's end.
A cell is now also refused if its first line is empty, its last is just the cells before the quote, and the id among those is numbered like the row's own. `TestFilesThatCouldBeMisreadAreRefused` failed before for two such files.
The test for an id is narrower than the one above, since this shape is weaker evidence: notes such as `M8,` or `cleaned,` after an empty line still import. A note that is only an empty line, a neighbour's id and a comma has the same bytes as the two rows, and is refused.
Any other short first row has the bytes of a right note, and stays under the known issue.
