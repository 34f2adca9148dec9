# The guess at how many views a part has failed both ways

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** One "NOREAD" sent 50 times switched off the check for a fast counter, so defects counted as caught by another lap's rejects. And the first tray through four cameras in turn had most of its labels refused.

**Cause.** The usual number of views was the most that any one id had had. A line's first parts have no usual number yet.

**Fix.** It takes two ids to raise that number. **The first tray is not fixed.** Until a new id comes, a tray at its fourth camera and a counter in its fourth lap give the same records, and refusing labels is the safe side. Taking the decision back later would need every view's judgement, which the index does not keep.

**Test.** `TestOneIDThatKeepsComingDoesNotHideAFastCounter`, which failed before. `TestAFirstTrayThroughFourCamerasTakesItsLabels` is expected to fail.

**Cost.** Two different words for no read still raise the number. A number that was raised before this change stays until the index is rebuilt.

**Three fixes for the first tray were built, and dropped.** Each ran on the same records: 100 ids that come four, five or six times, a minute apart. As a tray, all 100 labels should count. As a counter whose
first lap had defects that the version passed, and whose second it rejected, none should: each label that counts makes a missed defect a caught one. No fix can have the one without the other.

| Labels that count, of 100 | 4 times | 4, then a new id | 6 | 6, then a new id |
|---|---|---|---|---|
| Today | 0 | 29 | 0 | 0 |
| One more spare view | 100 | 100 | 0 | 0 |
| No counter is suspected until a new id has followed a repeated one | 100 | 100 | 100 | 100 |
| The decision is taken back at the label, once a new id has come | 0 | 100 | 0 | 100 |

The first only moves the corner to five cameras, and the second never finds a line that has had a counter from its start. Both fail `TestAFastCounterIsFoundOutWithinFourLapsAndStaysKnown`.
The third passes the package's tests, but one test piece would make a counter's labels count. An agent that got the labels before the new id's record also counted 29 where the other counted 100, and the later views still counted as parts.
Today's 29 are the ids that came round before the counter was found out, which nothing tells from parts with four views. A refused label is named to its sender, and a misplaced one can pass a bad version, so the refusal stays.

**Since then** the index keeps every view, and a label with the exact time of one is never refused. A bare id on a first tray is [a stated limit](../binding-labels.md#what-stays-impossible).
