# A backup of half a plant exited 0

**Found by.** A model that had written none of the code, by reading it and then on real processes.

**How it showed.** In a split plant, the backup lacked a label that the other side had acknowledged.

**Cause.** An agent doubted itself only until its first copy, or while it heard no machine at all.

**Fix.** It also does while its last pull has failed, and the command then exits 3.

**Test.** `TestAnAgentThatNoLongerHearsTheOtherMayLackSomething`.
