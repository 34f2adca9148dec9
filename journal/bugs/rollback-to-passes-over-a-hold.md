# `rollback --to` gave a line the version that was held there

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 was blind on one line, which waited for its own labels. After `rollback v3 --to v2` it passed 680 of 680 defects there.

**Cause.** `addRelease` asked whether a new release would be held. Only an alarm follows the files: the wait for a line's labels covers one release.

**Fix.** `State.heldFiles` also looks at the releases of those files that the line lists. `--initial` goes the same way.

**Test.** `TestRollbackToSparesALineThatWaitsForItsLabelsOnThatVersion`, and `TestNoOtherCommandFreesAHeldLine` on random commands.

**Cost.** Such a line stays on its fallback until its labels or a lift free it, and the answer says so.

**Not done.** An alarm that rings under such a wait still makes no hold of its own, since both would be the same `plan.Hold`. Status then calls the hold routine, and another rollout of the files must find the loss again.
