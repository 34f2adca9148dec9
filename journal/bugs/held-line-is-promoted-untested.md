# A freeze or a pause hid a line from the gate, which then promoted a blind version onto it

**Found by.** A model that tested the day's fixes on real processes. The holds that this round added had caused it: release 2 passes.

**How it showed.** A last wave required only a line that served the version already. The fleet was frozen before a one-slot line had begun. In the second of `unfreeze` the gate promoted, and that line passed 93 of 115 defects. A pause did the same, and so did the hold for agents of release 2.

**Cause.** A line that has judged nothing with the candidate holds no wave, since it may be off. Here HQ itself withheld its start, while the other lines did the wave's soak.

**Fix.** The last wave waits for each line with a node that is heard waiting for such a start, and then for one soak, which is the time that any other line has to begin. The blocker names the line and the hold. A waiver, an excuse or a skip ends it.

**Test.** `TestTheLastWaveWaitsForALineThatAFreezeHasKeptFromStarting`, which fails without the fix. The tester's scripts for the freeze, the pause and release 2 pass.

**Cost.** Such a rollout ends one soak later, or after the plant's next change window.

**What was tried or weighed, and dropped.** Waiting only while the start is withheld. The line must load and judge before it holds the wave by itself, and the promotion would come first.

**A third reason.** Another tester, a model, found on real processes that HQ also withholds a start while a required node of an earlier wave is silent. When that node returned, a blind version was promoted onto a line that had never tried it.
The fix had listed the reasons again, and left that one out. One function now says whether a plant may start, for the plants and for this wait. `TestTheLastWaveWaitsForALineThatASilentCanaryHasKeptFromStarting` failed first, for a return and for an excuse.
