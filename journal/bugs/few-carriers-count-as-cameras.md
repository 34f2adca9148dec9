# With a large kit or few carriers, a challenge passed a miss in the first laps

**Found by.** Two models that tried to break fixes, and had written none of them. Release 4 has it too.

**How it showed.** On 16 carriers with one camera, four bad parts were rejected in the first lap and passed in the second. A challenge that named them and four good ones exited 0. So did one on five carriers, in their tenth lap.

**Cause.** [The earlier fix](first-laps-count-as-cameras.md) took fewer than ten ids for parts that are run by hand, and allowed their cameras 30 s. The challenge's own ids are not counted, so a larger kit made it weaker.

**Fix.** The exception is gone, so few ids must show a distant camera as many do. This can only turn a pass into a refusal. Counting the named ids would have left small lines open, and would have let the bad part's own two runs vouch for a camera.

**Cost.** If a camera over 2 s further on passes the bad part, an idle line must run two unnamed parts, one after the other, where one was enough. One camera, or close ones, need no more than before.

A model that tested this fix found that the two parts are refused too after a tray of three others, in 3 of 3 runs. The tray's ids stay in the sample for 3 minutes. Only words changed: both refusals now advise the two parts, and the one that follows a tray names that wait, as does the manual. After it, the case passed on real processes in one run. The manual also says that the 2 s count from the first to the last camera.

**Tests.** `TestAChallengeTellsFewCarriersFromPartsThatAreRunByHand` failed before. It replaces a case in which one tray of nine past distant cameras had to pass. The case of 16 carriers now exits 2 on real processes. So does one with a sample after every 25 of 100 carriers, which hides the laps from the ledger.
