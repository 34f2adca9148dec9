# A defect's label that counted for no model got a green "Saved"

**Found by.** A model that tested the pages.

**How it showed.** Two models had judged the part, and the file named neither a model nor a class. The part still waited in the queue.

**Cause.** The answer to a batch had no word for this.

**Fix.** The answer lists such labels. The command and the page name their rows and the column to add, and the page is no longer green.

**Test.** `TestASenderHearsOfADefectThatCountsForNoModel` fails with the fix taken out. The page was not tried in a browser.

**Cost.** A field in the answer. A label that comes before the second model's record gets no such note.
