# An election began again several times on a slow disk

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** With one replica dead and writes of 0.7 s on another, an election and a commit could outlast a command's 10 s.

**Cause.** The first election was given 0.3 s, and each further one twice as long. Each new term queued another write in front of the vote.

**Fix.** An election is given 3 s more, unless a rival or a refusal shows that the votes may be split.

**Test.** `TestTheFirstElectionWaitsForAVoteFromASlowDisk` failed before. `TestASplitElectionBeginsAgainSoon` guards the other case. On real processes we delayed one follower's syncs by 0.7 s, killed the leader and gave a command. It exited 3 after 10 s in four of four runs before, and 0 after 8.5 s in four of four with the fix.

**Cost.** If the candidate dies during its election, or a vote that it needs is lost, HQ is without a leader for 3 s longer. Stop orders need none.
