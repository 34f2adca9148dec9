# Rolling back the baseline of a held version put the held one in service

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Under v2's hold, `rollback v1 --to v3` exited 0 and left the lines on the blind v2, with every verdict marked.

**Cause.** `isHead` and `canJudge` ignored holds, so no line seemed to be on v1, and v2 seemed a good version to be left with.

**Fix.** `isHead` passes over held releases, `canJudge` leaves out those under an alarm, and a track with only held releases is `Headless`. So the plain rollback is refused, `--to` moves the lines, also afterwards, and a rollout that was compared with v1 is cancelled. Status names the lines that have nothing else.

**Test.** `TestRollingBackTheBaselineOfAHeldVersionDoesNotPutThatInService`.

**Cost.** That plain rollback now needs `--to` or `--without-fallback`.

**Not taken.** Going by `State.Due`, which omits withdrawn versions, and would break `--to` after a plain rollback.
