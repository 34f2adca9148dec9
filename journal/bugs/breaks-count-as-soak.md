# With six breaks, a soak of 90 s passed after 70 s of work

**Found by.** A model that had written none of the code.

**Cause.** A long gap between two batches of parts [counted for 5 s](uneven-reports-slow-a-soak.md), whatever it held.

**Fix.** A batch counts at first only for what its parts took, at the line's last steady pace. The rest of its time counts once the next batch has come without a break.
Counting long gaps as nothing would be simpler, but a line whose reports come unevenly would lose work that its counts show. That was not built.

**Cost.** Counts cannot show a rest that is shorter than the gap allowed between batches: 5 s, or twice the gap before. A break before the line has shown any pace counts as before.

**Test.** `TestABreakIsNoSoakHoweverTheDatesFall`: through 20 breaks the soak is never more than the work, and ends at most 20 s behind it.
