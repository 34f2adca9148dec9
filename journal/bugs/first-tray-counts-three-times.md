# A first tray through four cameras counts three times over

**Found by.** A model that ran the earlier releases' cases again.

**How it showed.** 100 parts counted as 310 in `kestrel quality`, and their labels without `judged` were refused.

**Cause.** The fourth view of the same ids is taken for a counter that has come round.

**Not fixed.** A counter of 100 in its fourth lap leaves [the very same records](../binding-labels.md#what-stays-impossible), and there 400 is right. So no rule on the records serves both. The fleet file would have to say how many views a line's parts have, which is a new feature.

Later records do not tell either: new ids follow a tray, and also a counter whose station gets a new prefix. So this is a stated limit.

**Test.** `TestACounterInItsFifthLapCountsEachVerdictAsAPart` asserts the other reading of such records. In the fourth lap the count is 310, since the 30 ids that show the counter are split only when they come again.

**Cost.** None, since nothing changed.

**A second model's review,** by reading, found no way out either. Only the tray obeys the rule for ids, so one could count 100 and still refuse bare labels. But on a counter's line that joins four parts into one, whose rejects then hide each other's missed defects from the gate. Counting 310 misleads it about one tray only, since the next new id teaches the line its four views. A verdict's node tells nothing, because cameras share nodes and change them.
