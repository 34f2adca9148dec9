# A soak of five minutes took nearly seven on lines that never rested

**Found by.** A model that ran [the gate on 3,000 nodes](../the-gate-at-full-size.md).

**Cause.** The time between two batches of parts [counted only up to twice the time before](idle-line-soaks.md), or 5 s. But a line's counts are dated by its oldest node,
and each node renews its date about every 10 s. If they do so close together, the date moves by 1 s and 9 s in turn, and each 9 s counted as 5.

| Option | Outcome |
|---|---|
| Count 13 s or more of every gap | A line that works for 15 s and rests for 12 would soak all the time. Not built |
| Count a gap whole if it is under 13 s and mostly one move of the date | With 15 s of work and a break of 70 s, a soak of a minute passed after 42, 43 and 52 s of work, against 52 before. The first parts after a break arrive under an old date |
| The same, and take that move off again after a break | 52 to 62 s, but it kept four numbers for each line and still counted short rests as work |
| **Time the work twice, by the counts' dates and by their arrival, and take the lesser** | 56 s in both of two runs. Chosen |

Dates are too coarse to show a short rest, and no rule on dates alone can tell one from uneven reports. Counts arrive every one to three seconds, so their growth shows it.
But arrival alone would count a backlog that trickles in, which the dates show. Both clocks use the old rule, and the dates' least limit is now 20 s.
The clock of arrivals starts when HQ first sees the line work, so a soak never runs ahead of the time since then. By dates alone it could, by the age of the first date.

**Test.** `TestALineThatNeverRestsSoaksAllTheTime` has 30 patterns of dates and reports. At every second the soak is at most the work, and at most 20 s behind it. The tests beside it have breaks and a backlog.
The fix has not been run on 3,000 nodes.

**Cost.** As before, a break counts for 5 s, or for twice the time between the two batches before it.
