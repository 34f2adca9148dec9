# Under `two_people`, a rollout's starter could lift its hold alone

**Found by.** A model that tried the manual's steps on a lab.

**Cause.** The list of commands that waive a gate was older than `rollout lift`.

**Fix.** A lift is such a command. Adding it to the list would not have been enough: a lift frees the files under any name, and still matters after the rollout has ended.
So it goes by the latest rollout of those files. Where CI started that, a first person's request answers no later hold.

**Tests.** `TestNobodyLiftsAHoldOfTheirOwnRollout`, `TestEachHoldOfACIJobsVersionTakesTwoToLift`.
