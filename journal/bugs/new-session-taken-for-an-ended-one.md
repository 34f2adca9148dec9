# A new session was taken for one that had been ended

**Found by.** A model that tested the fixes of access, on real processes.

**How it showed.** In two ways, after `token revoke` of a person who then signed on again. A replica that had missed the revocation took her rollback without a majority, and HQ later lifted it, so the bad version served again. And at an HQ on empty disks `kestrel login` exited 0 with a session that every call refused.

**Cause.** Both compared the ending with an epoch that was older than the session: the order had the replica's, and the session the empty HQ's.

**Fix.** An order has at least its session's epoch, which needs no new field. A session begins no earlier than the latest ending that the identity folder knows.

**Test.** `TestARollbackOfANewSessionStandsAlthoughItsReplicaMissedTheEndOfTheOld` and `TestASessionThatBeginsAtAnEmptyHQIsPastEveryEnding`. Both failed first.

**Cost.** None was seen.

**Second look.** The next tester, a model, showed that the second half had caused a worse bug: at an empty HQ, `token revoke` recorded the state's low epoch, and so ended none of the sessions that had begun there with a higher one.
An ending is now past the epoch that a new session would get (`TestRevokingAtAnEmptyHQEndsTheSessionsThatBeganThere`, which failed first). We had seen this corner while making the fix, and took it for too narrow to matter. It took the tester minutes.
One remained: until an HQ that had gone back had leapt, a revocation missed a session from the history that it had lost.

**Third look.** The next owner, a model, mended that. A session had carried HQ's epoch, which an empty HQ cannot get past. It needs only the epoch of its person's last ending, which is mostly zero, so it now carries that.
`TestRevokingAtAnEmptyHQEndsASessionFromBefore` signs on at a real provider, and failed first. The cost: if HQ learns of an old ending only after the person has signed on, they must sign on again. [Two cases are left](../limits-of-hq.md).
