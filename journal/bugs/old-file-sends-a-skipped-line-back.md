# An old file sent a skipped line back, and its gate withdrew the good version

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** A plant was skipped in v2's rollout, and got v3 before that ended. v2's file then ran again with no reason, and v2 was withdrawn everywhere for being worse than v3.

**Cause.** Versions were ordered by their first promotion alone.

**Fix.** A version whose rollout began during the other's, and which was first tried later, may be the newer. The start then needs a reason, and its gate only cancels. References still count.

**Test.** `TestAnOldFileSendsNoSkippedLineBackFromAVersionThatOvertookIt`. One case of `TestVersionsAreOrderedByWhenTheirFilesFirstBecameGood` had asserted the opposite, from when such a rollout also went unwatched.

**Cost.** Replacing a hotfix with the slow rollout that it overtook needs a `--reason`.

**Failed.** Going by the first trials alone took a restart after a cancelled trial for a way back.

**Second look.** A model that tried the fix showed that a cancellation hid the overlap. The history now says whether the version was being rolled out then. `TestACancellationDoesNotHideThatAVersionOvertookTheRollout`.
