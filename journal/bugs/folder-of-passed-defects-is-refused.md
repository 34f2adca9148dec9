# A folder called "passed" could no longer be imported as defects

**Found by.** A model that tested the clients, by running release 2 and the new build on the same inputs.

**How it showed.** `plant references add passed --defective`, as for defects that a camera let through, exited 2. Release 2 took it, and the changelog gave no step.

**Cause.** A fix refused `masters/good --defective` by reading the folder's own name with the words of a label file. Those include verdicts.

**Fix.** The folder itself may be called `passed`, `accepted` or `rejected`. For other names the changelog now says to rename it.

**Test.** `TestAFolderThatIsItselfNamedForTheOtherTruthIsRefused`, whose new row failed before the fix.

**Cost.** Good parts in a folder called `passed` are taken as defects if a person says `--defective`, as in release 2.

**Second look.** A tester, a model, found that the page still refused such a folder: the exception was in the command's walk. It is now in the check that both use
(`TestControlRoomTakesDefectsFromAFolderCalledPassed`, in a browser).
