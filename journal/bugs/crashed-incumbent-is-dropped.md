# One crash of the good version's runner made a node drop that version

**Found by** a model that tested the core on real processes.

**How it showed.** While the candidate v3 served, the runner of the good v2 was killed once. The node deleted v2, gave v1's opinions as the incumbent's, and went to v1 in a rollback. After a promotion
it also stayed with v1, and gave no second opinions.

**Cause.** While v2 rests, the node's fallback is v1. An earlier fix kept the files only of a resting version that is older than the fallback. And once v1 was loaded, nothing asked for v2 again,
since a loaded fallback comes first.

**Fix.** The node already saves which version it came from. If that one has failed, it keeps the files, and loads them again when the rest is over. Meanwhile the older one may stand in, but gives
no opinion on a candidate. A rollback during the rest counts the version as lost, so the node returns to it without HQ.

**Test.** `TestANodeKeepsTheVersionThatItCameFromThroughOneCrash`, which failed first. The tester's script passes in a rollout. After a promotion it found 2 marks where it wants 3: the node
had saved up only two under `max_reinspect_share` since the load. With 30 s more it passes.

**Cost.** For the minute of rest, that node marks no disagreement. A version that keeps failing costs the stand-in's slot at each retry, and one more model's room on the disk.

**Second look.** A model that tested this fix on real processes found two more ways.
- v2 crashed while it served, and the wave began during its rest. The node then came to v3 from the stand-in v1, and the gate promoted a model that was worse than v2. A lost version now counts as the one
  that the node came from. A shadow, which is compared with the serving version, waits for the lost one's next try. If that try fails too, the stand-in is the incumbent after all, or a version that
  keeps crashing would leave its own fix untested (`TestAStandInIsNotTheIncumbentOfTheNextCandidate`).
- After a cancelled way back, the crashed version did not count as lost, so the return to it needed HQ (`TestACancelledWayBackEndsWithoutHQAlsoAfterACrashOfTheVersionThatItLeft`).

Both tests failed first. A version's second failure on a node, however long after the first, counts as that further try.

**Third look.** A node on a new disk came from no version, and so settled on the older one. A strike now records that its version had loaded there, and such a node tries that fallback again
(`TestANodeOnANewDiskReturnsToAFallbackThatHasCrashedOnce`, which was expected to fail). A fallback that has never loaded on the node is not tried again, since each try costs the working one its slot.

**Not covered.** A fallback that has killed the node twice is not loaded beside a serving version.
