# `references list --save` stopped at the first image that was lost

**Found by.** A model that tested the operator's tools, as a lead. A test of the package showed it, and it was not run on processes.

**How it showed.** The command failed at a reference whose image no agent had, and saved none of those after it.

**Cause.** Any failure ended the loop.

**Fix.** It goes on past an image that is not found, names each at the end, and still fails.

**Test.** `TestSavingReferencesGoesOnPastAnImageThatIsLost`, which failed first.
