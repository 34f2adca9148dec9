# HQ guesses whether a plant had its rollback

**Found by.** A model that tested [the fix for a plant's late rollback](plants-late-rollback-of-a-withdrawn-name.md), and had written none of it.

**How it showed.** One node of p01 was dead. HQ rolled back v1, published it as v1b, and named that with `--to`. 11 s after HQ's rollback, the operator of p02, which was connected and served v1b, ran a plain `plant rollback v1`. HQ ended v1b there, and the line marked 100 of 100 verdicts. This is a regression from that fix: release 4 keeps v1b.

The tester read in the code that it errs the other way too, and a test confirms that. A cut-off plant's rollback spares the new name if that is one line's only version, and another line there never had the files. Release 4 spares it in every plant. The tester then showed it on real processes, in 2 of 2 runs: after the heal, the line gave 497 unmarked verdicts in 25 s, and went on. Without the second line, the new name ended there. Plain `kestrel history` did not show the note that it stays.

**Cause.** `endsLaterGeneration` takes `Withdrawal.Confirmed` to say that the plant had HQ's rollback when it decided. While any node of the fleet is silent, that is written a minute late. It also lists the lines that never had the version, without their word.

**Why it is open.** Only the agent knows: `Decide` finds such a rollback settled. A `Decision` has an epoch, but never leaves its plant, and the `Local` that HQ hears has none. The report's epoch is that of its sending, by when a plant that was cut off may have the new plan. A fix needs a new field in `Local`, which is stored, signed and compared whole, beside machines of release 4 that drop it. None was tried.

**Test.** `TestADeadNodeElsewhereLetsNoOvertakenRollbackTakeALastVersion` and `TestALineOfAnotherModelVoidsNoRollbackOfACutOffPlant` are expected to fail. Each first checks the same steps without its fault.
