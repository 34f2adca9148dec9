# A reference with `"` in its name was added twice

**Found by.** A tester, a model, who saw a browser send the name with `%22`.

**How it showed.** A file that is neither a picture nor a raw frame was added once by the page, and again by the command.

**Cause.** Such a file is known by its name and its bytes. A browser escapes a quotation mark and a line break in a name, and the command does not.

**Fix.** An import compares names as a browser writes them. Undoing the escape would have doubled a file whose name really has `%22`, since a browser leaves a percent sign alone.

**Test.** `TestAFileWithAQuotationMarkInItsNameIsAddedOnceByPageAndCommand`, which failed first. It writes the browser's form itself.

**Cost.** None. A file that came by the page keeps `%22` in its id, and one that was doubled before stays so until a person removes it.
