# The Go client forgot a tie between nodes of release 1

**Found by.** A model that ran the client's tests on a busy machine, after changing only a comment. `TestAnAddressThatPassesToAnotherLineGivesNoVerdicts` failed once, after 1.05 s.

**How it showed.** A station without `Options.Line` got a verdict from another line's node, a second after the client had seen that its addresses lead to two lines.

**Cause.** In a tie the client asks its addresses again each second, and lets the answers replace their votes. A node of release 1 names its line only in verdicts, so its
empty answer wiped its vote, and whichever node judged next had the line. The test usually ends before that second is over.

**Fix.** An answer without a name takes no vote back. The test that failed is unchanged.

**Test.** `TestATieOfOldNodesOutlastsAskingThemAgain` failed 5 of 5 times before the fix. I did not run a real node of release 1.

**Cost.** Such a tie now lasts until the station restarts, or a newer node answers at one of the addresses and breaks it, even if the stranger has gone: no part is sent in a tie, and
so no old node names its line. Each part's error names the remedy.
