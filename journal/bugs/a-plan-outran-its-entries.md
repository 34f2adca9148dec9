# A plant diverged if HQ lost its disks just after a change

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** Tests that wipe HQ had been made to wait for the plants' copies first.

**Cause.** Plans and the log's copy came by separate polls, and the second rests 100 ms after each answer.

**Fix.** A plan comes with the sealed entries that lead to it, and the agent saves them at once, beside the plan. The five waits are gone from the tests again.

**Test.** `TestAPlanComesWithTheChangesBehindIt` and `TestTheCopyOfHQsLogTakesTheLongerOfTwoAnswers`.

**Cost.** None in availability. Recent entries cross the link more than once. A field in the poll and in its answer, which release 4 ignores.

**Large entries.** Those of over 64 KiB, as of a fleet file with a few thousand nodes, still came after their plan. That bound now applies to what crosses the link, which is compressed, and the agents share the work of sealing it. `TestAPlanComesWithALargeFleetFile` has 4,800 nodes, and failed before.

**What no fix can end.** An agent that is far behind, as after a long cut, needs a whole new copy, which can take minutes on a slow link. A rollback cannot wait for that. If HQ loses all its disks meanwhile, and no other plant has the changes, the plant diverges. It keeps judging, its rollbacks and revocations still count, and status says what to do.
