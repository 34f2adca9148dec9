# One line's `max_recall_drop` loosened the watch on all others

**Found by.** A tester of these fixes, a model that had written none of the code.

**How it showed.** A version went to one line with 30%, and to another with the default. There it missed a fifth of the defects, and stayed.

**Cause.** The fix for a loss that the file allows took the largest allowance of any line for all.

**Fix.** Each line's detector has its own release's. The plant's and the fleet's still have the largest, since their counts pool the lines.

**Test.** `TestOneLinesAllowedLossLoosensNoOtherLine`, which failed first. `TestOneLinesAllowedLossLoosensNoPooledTest` is expected to fail.

**Cost.** None.
