# A retired node's gap ended a day early

**Found by.** `TestAnswersAndBackupsUnderAllFaultsAtOnce`, which a model wrote. Seeds 83, 95, 236 and 272 showed it.

**How it showed.** The node's clock was right, and its lost parts lay after the end of its gap. A trace of that time named none.

**Cause.** An agent's clock and that of any one node dated the departure, and both were slow. Agents keep the earliest date.

**Fix.** If the node's clock was ahead of the agent's, a trace names the gap a second time, by that clock.

**Test.** `TestTheGapOfARetiredNodeEndsByItsOwnClockToo` and `TestTheGapOfARetiredNodeNeverEndsBeforeItsLastRecord` failed before.

**Cost.** If it was the node's clock that was wrong, a trace with `--from` and no `--to` exits 3 until that time has passed. Such a trace lists the node's rows by that clock too. A fast node leaves the same records as a right one among slow machines.

**What failed.** The first fix stretched one gap over both clocks. A testing model showed that it then lasted a year for a node that was a year fast. `TestARetiredNodeWithAFastClockLeavesNoGapBetweenTheTwoClocks` failed on it. That tester's script gives no `--to`, and so still fails.
