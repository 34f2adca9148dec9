# One line's `max_recall_drop` loosened the watch on all others

**Found by.** A tester of these fixes, a model that had written none of the code.

**How it showed.** A version went to one line with 30%, and to another with the default. There it missed a fifth of the defects, and stayed.

**Cause.** The fix for a loss that the file allows took the largest allowance of any line for all.

**Fix.** Each line's detector has its own release's. The plant's and the fleet's still have the largest, since their counts pool the lines.

**Test.** `TestOneLinesAllowedLossLoosensNoOtherLine`, which failed first. `TestOneLinesAllowedLossLoosensNoPooledTest` is expected to fail.

**Cost.** None.

**The pooled tests.** The largest allowance is not needed for a pool: if each line keeps within its own, the pool keeps within their mean, weighted by defects. A plant now works that out for each
window and class, and HQ for each step from each plant's most lenient file. The test above is now an ordinary one, beside `TestAPlantsTestsAllowEachLineItsOwnLoss`.
HQ gets no totals by line after a promotion, so at first it stayed lenient within a plant that had had both files, and for classes.

**The allowance travels with the sums.** Each balance of recall now has `Allowed`, the sum of each line's allowance times its defects. The plant's tests and HQ's both divide that by the defects, which took out
the plant's second weighing of each window. `TestOneLinesAllowedLossLoosensNoFleetsTestOfItsPlant` is now an ordinary test. It is one more total that can fall, so a step in which any plant's does gets the largest
allowance (`TestOnePlantsFallingAllowanceTakesNoneFromAnother`). With default files it is zero everywhere, so no figure of the bench can move.

**The same mistake the other way.** HQ took the allowance only from releases that were good somewhere. While a lenient file widened a version that a strict one had promoted, the watch withdrew it for the
loss that the new file allowed. It now takes running rollouts too. `TestHQsWatchAllowsEachPlantTheLossOfItsOwnFile` has both.
