# A line that left took the other lines' gains with it

**Found by.** The gate's owner, a model, from reading. It was then shown in a test of the gate. On processes, one run before the fix withdrew a version 2 s after a `rollout skip`, and one after it did not.

**How it showed.** A version gained 200 defects on a line that was then skipped. In the same minute another line's labels came, with 100 lost and 200 gained. HQ withdrew
the version, on the words "missed 100 that the old one caught, and caught 200 that the old one missed". A line that was retired after the promotion did the same.

**Cause.** The plant takes the line's labels out of its sums, and HQ's detector takes each move of the sums for news. The two sets of 200 cancelled, which left 100 losses
and no gain. HQ knew of a plant that leaves, but nothing told it when a plant's sums had lost a line.

**Fix.** A plant's tally counts the lines that it has taken out. When that count changes, a rollout's detectors start again from the totals, as they do for a skipped plant.
The watch after a promotion passes over that one step, and keeps its evidence.

**Test.** `TestALineThatLeavesTakesNoOtherLinesGainsWithIt`, which failed first in both ways.

**Cost.** HQ's watch misses up to a minute of the fleet's labels for each line that leaves. The plants' own watches see them.

**Tried and dropped.** On paper: holding each plant's gains at zero or above does nothing where the line's own plant brings the new gains, as in the test. Starting the watch again
would let a plant whose two agents run different releases wipe its evidence every minute.

**Not covered.** If a line was the last of one rollout, and has had no ten labels since the promotion, the plant drops that rollout's watch whole, and the count stays. HQ then
takes nothing until the plant has as many labels again. That was not tried.
