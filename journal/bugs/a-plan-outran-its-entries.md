# A plant diverged if HQ lost its disks just after a change

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** Tests that wipe HQ had been made to wait for the plants' copies first.

**Cause.** Plans and the log's copy came by separate polls, and the second rests 100 ms after each answer.

**Fix.** A plan comes with the sealed entries that lead to it, and the agent saves them at once, beside the plan. The five waits are gone from the tests again.

**Test.** `TestAPlanComesWithTheChangesBehindIt` and `TestTheCopyOfHQsLogTakesTheLongerOfTwoAnswers`.

**Cost.** None in availability. Recent entries cross the link more than once. A field in the poll and in its answer, which release 4 ignores.

**Left.** Entries of over 64 KiB, as of a large fleet file, still come after their plan.
