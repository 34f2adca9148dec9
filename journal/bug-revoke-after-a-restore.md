# After a restore, `machine revoke` said "revoked" and the machine stayed trusted

**Found by.** A model that tested the core, on real processes.

**How it showed.** One node had been replaced since the backup, and one added. For the first the command exited 0, having looked at the old key, and for the second it exited 2. Both were plugged in again, and given the next model.

**Cause.** HQ could end only a key that it had on record, and any certificate of the cluster could take a free name.

**Fix.** Once HQ has lost a part of its history, a revocation also bars the name from that epoch. Plans carry the bars, machines keep them with their revocations, and each later certificate of the name states the bar that it has passed. A restore also no longer puts a revocation that HQ has from a plan, which has no name, over the backup's; a later tester had read that.

**Test.** `TestAMachineThatEnrolledSinceTheBackupCanBeRevoked` and `TestARestoreKeepsTheNameInARevocationThatHQHasOnlyFromAPlan`.

**Cost.** Each repeat of such a revocation begins an epoch. An HQ from snapshots bars nothing until a plant has shown it that it is behind.

**What was tried or weighed, and dropped.** A plan could name the one key that may hold each such name, which needs no change to certificates. But if both agents were replaced, nodes would refuse the only machines that could bring them the new plan.

**Second look.** A model that tested the nodes' fixes showed that a node which was only barred missed the next rollback and marked nothing: it asked its agents about its key alone. It now shows its certificate (`TestAnAgentTellsANodeThatItsNameIsBarred`). The failure was seen with the tester's script, since the test needs the new question.

**Third look.** A model that tested the fleet's fixes found two more. The fix had made `machine revoke p01/l01` say "revoked" and end nothing, since `InFleet` took any scope for a machine (`TestARestoredHQRevokesOnlyNamesOfMachines`). And a spare that a plant had admitted before the bar was ratified afterwards. The order now records the bar that the plant knew, and HQ revokes a spare from before it (`TestASpareFromBeforeItsNameWasBarredIsRevoked`), also one that was meant as the replacement. Ratifying a spare did not bar the forgotten key that it replaces, and that stayed open at first. A bar at that moment would also shut out the spare's provisional certificate, and with it perhaps a line's only node.

**Fourth look.** A model that tested the upgrade showed that the bar revoked a rightful spare of a plant on release 2, whose agents name none. A join token that was made after the bar now proves as much, both when HQ
ratifies the spare and when it gives it a certificate (`TestASpareWithATokenFromAfterTheBarStandsAlthoughItsAgentNamesNoBar`, which failed first). With an older token such a spare is still revoked, and the history says why: such an agent sends only the spare's request and the token's hash,
which are the same bytes whether it admitted the spare before or after it heard of the bar (`TestASpareOfAPlantOnRelease2StandsWithATokenFromBeforeTheBar`, which is expected to fail).

**Fifth look.** The next owner, a model, mended the forgotten key. A bar need not have the epoch at which it is made. The agent now writes the plant's epoch into the spare's provisional certificate, and HQ bars the name
at that epoch, which the spare passes and the old machine does not (`TestLineMatesRefuseAForgottenNodeOnceASpareHasItsName` on real processes, and `TestASpareEndsTheKeyOfANodeThatHQHasForgotten`; both failed first).
It needs no new field. An agent of release 2 names no epoch, so its spare bars nothing. One more than the last known bar was weighed, and dropped: two revocations in consecutive epochs would have let a spare through.
