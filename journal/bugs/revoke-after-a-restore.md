# After a restore, `machine revoke` said "revoked" and the machine stayed trusted

**Found by.** A model that tested the core, on real processes.

**How it showed.** One node had been replaced since the backup, and one added. For the first the command exited 0, having looked at the old key, and for the second it exited 2. Both were plugged in again, and given the next model.

**Cause.** HQ could end only a key that it had on record, and any certificate of the cluster could take a free name.

**Fix.** Once HQ has lost a part of its history, a revocation also bars the name from that epoch. Plans carry the bars, machines keep them with their revocations, and each later certificate of the name states the bar that it has passed. A restore also no longer puts a revocation that HQ has from a plan, which has no name, over the backup's; a later tester had read that.

**Test.** `TestAMachineThatEnrolledSinceTheBackupCanBeRevoked` and `TestARestoreKeepsTheNameInARevocationThatHQHasOnlyFromAPlan`.

**Cost.** Each repeat of such a revocation begins an epoch. An HQ from snapshots bars nothing until a plant has shown it that it is behind.

**What was tried or weighed, and dropped.** A plan could name the one key that may hold each such name, which needs no change to certificates. But if both agents were replaced, nodes would refuse the only machines that could bring them the new plan.

**Second look.** A model that tested the nodes' fixes showed that a node which was only barred missed the next rollback and marked nothing: it asked its agents about its key alone. It now shows its certificate (`TestAnAgentTellsANodeThatItsNameIsBarred`). The failure was seen with the tester's script, since the test needs the new question.

**Third look.** A model that tested the fleet's fixes found two more. The fix had made `machine revoke p01/l01` say "revoked" and end nothing, since `InFleet` took any scope for a machine (`TestARestoredHQRevokesOnlyNamesOfMachines`). And a spare that a plant had admitted before the bar was ratified afterwards. The order now records the bar that the plant knew, and HQ revokes a spare from before it (`TestASpareFromBeforeItsNameWasBarredIsRevoked`), also one that was meant as the replacement. **Open:** ratifying a spare does not bar the forgotten key that it replaces (`TestASpareEndsTheKeyOfANodeThatHQHasForgotten`). A bar at that moment would also shut out the spare's provisional certificate, and with it perhaps a line's only node.

**Fourth look.** A model that tested the upgrade showed that the bar revoked a rightful spare of a plant on release 2, whose agents name none. A join token that was made after the bar now proves as much, both when HQ
ratifies the spare and when it gives it a certificate (`TestASpareWithATokenFromAfterTheBarStandsAlthoughItsAgentNamesNoBar`, which failed first). With an older token such a spare is still revoked, and the history says why: such an agent sends only the spare's request and the token's hash,
which are the same bytes whether it admitted the spare before or after it heard of the bar (`TestASpareOfAPlantOnRelease2StandsWithATokenFromBeforeTheBar`, which is expected to fail).

**Fifth look: a fix for the forgotten key was built, and undone.** A bar need not have the epoch at which it is made. The next owner, a model, had the agent write the plant's epoch into the spare's provisional certificate, and HQ bar the name
at that epoch. On real processes the line mates then refused the old machine, and took the spare. Within half an hour a tester, also a model, showed two bugs on processes that this had caused:

| How it showed | Cause |
|---|---|
| HQ had certified a spare, and was restored to before that. An agent that had been off reported the spare again, and HQ barred it. It missed the next rollback, while `machine list` said `trusted` | Its ordinary certificate had no bar, since the name had none when HQ made it |
| At an HQ on old images, `machine revoke` missed a spare that a cut-off plant had admitted | The plant's epoch was above the one that HQ gave out again for the bar |

The first could be mended by keeping the spare's epoch in HQ's record, but not for a certificate from a replica of release 2. The second needs merges to move bars. A working node that misses a rollback is worse than a replaced one
that only its line mates still take, and revoking the name first avoids that (`TestARepeatedReportAfterARestoreShutsOutNoWorkingSpare` guards against a return).
