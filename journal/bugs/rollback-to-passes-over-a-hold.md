# `rollback --to` gave a line the version that was held there

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 was blind on one line, which waited for its own labels. After `rollback v3 --to v2` it passed 680 of 680 defects there.

**Cause.** `addRelease` asked whether a new release would be held. Only an alarm follows the files: the wait for a line's labels covers one release.

**Fix.** `State.heldFiles` also looks at the releases of those files that the line lists. `--initial` goes the same way.

**Test.** `TestRollbackToSparesALineThatWaitsForItsLabelsOnThatVersion`, and `TestNoOtherCommandFreesAHeldLine` on random commands.

**Cost.** Such a line stays on its fallback until its labels or a lift free it, and the answer says so.

**Alarms under such a wait.** One that rings on labels now takes the wait's place, and so follows the files. `TestLabelsAgainstAnUntriedLineRaiseAnAlarmOfItsOwn` shows that. Disagreement alone does not, since a better version disagrees too.
