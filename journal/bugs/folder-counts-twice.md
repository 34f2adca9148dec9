# A folder of references that was added twice counted twice

**Found by.** A model that tested the pages.

**How it showed.** Thirty frames that are no pictures, added by the command and then on the page, became sixty.

**Cause.** The key of such bytes has their id, and a browser begins each id with the folder's name.

**Fix.** An import knows the same bytes under the same file name, in any folder. Stored keys stay as they are.

**Test.** `TestAFolderThatIsAddedUnderAnotherPathCountsOnce`.

**What was tried or weighed, and dropped.** Going by the bytes alone. The simulated model judges by the id, and its master images all have the same bytes.
