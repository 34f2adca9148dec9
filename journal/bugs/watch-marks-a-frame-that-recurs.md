# The watch marked a frame that recurs all day, and raised no alarm

**Found by.** A tester of frames and the lines' watch, a model that had written none of the code.

**How it showed.** In virtual time, a sound line gave one and the same frame to some of its parts, as a dark field does that is clipped to black. At shares of 5, 10, 20 and 30%, the watch marked 1, 4, 16 and 29% of all parts.
No alarm came, so nobody could accept it.

**Cause.** The limit took repeats for independent, but the count was of all returns of a frame while it stayed among the last 16. A common frame never left them. The alarm tested another quantity than the marks.

**Fix.** Each frame has a cumulative sum, which bets the root of the usual share against that share. With no usual repeats it is the old rule. The alarm counts marked frames. The usual share is learnt with one deviation
added, and is forgotten after four weeks unseen: a test picture among the first 200 parts had turned the check off for good.

**Figures.** 12 seeds of three hours at each of seven shares from 1 to 38%. Without the deviation, 19 of 84 lines had a false alarm, and 0.15 to 1.2% of parts were marked. With it, 5 did, and 0.01 to 0.22% were.
Both had the check off above a usual share of 40%, which is now 50%. The rest is the luck of 200 parts, and an acceptance learns again.

**Tried and dropped.** Counting only repeats in a row, on paper: it never marks one frozen camera of two.

**Tests.** `TestAFrameThatRecursEveryDayIsNotMarkedUntilTheCameraFreezesOnIt` and the two after it. All were seen to fail before the fix.
