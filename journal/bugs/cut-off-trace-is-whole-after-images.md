# A cut-off plant that was put back from images gave a whole trace

**Found by.** A model that read the manual and the journal for admitted faults, and ran this one on real processes.

**How it showed.** The trace exited 0 without about 455 of 1,065 passes.

**Cause.** Only HQ can tell such a plant from one that was off, and until it answered the plant assumed the latter. [An earlier entry](trace-is-whole-after-images.md) had made that a limit.

**Fix.** Each agent keeps, for each node, the boot up to which HQ or its own unbroken run confirms the records. Until HQ answers after a start, each later pause between two boots is an `unconfirmed` gap.

**Test.** `TestAPlantThatIsPutBackWhileItIsCutOffVouchesForNoneOfThatTime` replaces the test that asserted the limit, and fails with the fix taken out. The tester's script and its control pass.

**Cost.** A plant that restarts as a whole while it is cut off exits 3 for that time, with all its rows, until HQ answers. A lost start of which HQ never heard still leaves no gap afterwards.
