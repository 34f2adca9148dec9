# A defect's label that counted for no model got a green "Saved"

**Found by.** A model that tested the pages.

**How it showed.** Two models had judged the part, and the file named neither a model nor a class. The part still waited in the queue.

**Cause.** The answer to a batch had no word for this.

**Fix.** The answer lists such labels. The command and the page name their rows and the column to add, and the page is no longer green.

**Test.** `TestASenderHearsOfADefectThatCountsForNoModel` fails with the fix taken out. The page was not tried in a browser.

**Cost.** A field in the answer.

**A record that was still on its node** left the label without the note. Such a label now has the line's records fetched first, which takes up to a second beside a silent node. `TestASenderHearsOfADefectWhoseSecondModelsRecordIsStillOnItsNode` failed before.

**What no fix can end.** If the second model has yet to judge the part, or its node is silent, the part looks like one that only the first model judges. The label then does count, and the answer is true when it is given. Once the record comes, the label counts for neither model, and the part is queued like any other without a label.
