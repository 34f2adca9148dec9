# A replacement replica that listed only itself became a second HQ

**Found by** a tester of the operator's tools, a model, on real processes.

**How it showed.** `hq/1` of three was replaced on an empty disk, and its new file had only its own address. It led a cluster of one, with the real keys. A freeze and tokens that it acknowledged were lost
once the file was mended. The plants took plans from both, and in one run the two HQs leapt past each other without end.

**Cause.** Only the log records the number of replicas, and a replacement has none.

**Fix.** A call from `hq/N` proves that the cluster was founded with at least N replicas, since only `hq init` makes such certificates. A replica that lists only itself exits when such a one opens a stream, and says what to do.
The number that a caller states proves nothing: one wrong file of five addresses would then end three sound replicas.

**What failed.** At first any call ended any replica whose list lacked the caller. A tester of the fix, a model, restored an HQ of five on three machines, which the manual rules out but nothing refuses.
When the old `hq/4` got its power back, all three exited, and each advised an empty data folder. A replica that only boots opens no stream, and a wrong list of three finds no majority, so neither needs the exit.
`TestALeftOverReplicaEndsNoSmallerHQ` fails with that first rule.
The second kept the stream, so one that came before `Run` had begun ended nothing. A reader of the tests, a model, showed that with a stall. The stream is now refused, and the peer calls again.

**Weighed.** The tester suggested to record the number in the identity folder. But a copy of that folder that lists only itself is how a drill on a spare machine runs, which release 2 allows and
`TestADrillGivesPlantsNothing` uses. The two differ only in whether the others call that address.

**Open.** Until that call, or while the others are down, the replica leads alone. `TestAReplicaThatListsOnlyItselfSavesNothingWhileNoOtherReachesIt` is expected to fail.
A further tester, a model, showed that it also leads for good if the others have restarted: they wait for it, and open no stream. The first form of the fix ended it there, but to `hq/1` they look just like the left-over replica above.
That form was not brought back, since it could end a sound HQ, and nothing else was tried. `TestAReplicaThatListsOnlyItselfSavesNothingWhileARestartedOneWaitsForIt` is expected to fail.

**Test.** `TestAReplicaEndsWhenOneThatItsListLacksCallsIt` failed first.

**Cost.** None for a right list.
