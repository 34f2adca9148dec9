# With one replica dead, a moment of a full disk stopped HQ for good

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** A minute after there was room again, the two running replicas took no change.

**Cause.** A failed write sent the replica through the boot rule, which needs a leader or every replica.

**Fix.** A process that has not restarted has forgotten no promise. It goes on with its term, a spent vote, and the entries that it had synced or knew to be committed. These come from memory, since the disk may have gone back. Status also names a write that has taken over 10 s, and a session ends without waiting for one.

**Test.** `TestTwoReplicasGoOnAfterAMomentOfAFullDisk` and `TestAReplicaNamesItsHungDiskAndLeavesAHistoryThatIsOver`.

**Cost.** None.

**Left.** Only `hq replicas` names a hung disk. No metric or alert does.
