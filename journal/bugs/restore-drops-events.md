# A restore dropped the webhook event of a rollback

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** The receiver was down during a rollback, and the backup was taken afterwards. After the restore it got later events, and never that one.

**Cause.** A backup had no feeds, so each began at the restore.

**Fix.** A backup notes in each webhook how far its receiver had been told, and the feed goes on from there. A rollback that HQ learns again from a plant, or from the state that it replaces, has an event too.

**Test.** `TestARestoreTellsWhatItsBackupHadNotToldAndWhatItPaused`.

**Cost.** Some events come twice after a restore.

**What was tried or weighed, and dropped.** A file of feeds in the archive would have been a new format.

**Second look.** A model that tested the clients found that a rollback from *after* the backup still had no event. Another fix had given the kept withdrawal its original time, for the history, and
the feed knew an entry's withdrawals by their time. It now knows them by the epoch that the entry began. The test has both orders.
The next tester found that this event named the restorer, with the restore's reason. It now has the withdrawal's own author, reason and time.

**Third look.** A tester, a model, once saw pause and cancel events from after the backup go missing. An event came from the difference between two states, and a restore's difference is from the backup.
So a receiver that had been told of a resume, or of a newer rollout, was never told that the one was paused again and the other cancelled. The restore and the merge now record those moves too
(`TestARestoreSaysWhatBecameOfEachRollout`: four of its five cases failed first, in the rules). A pause or resume that a later move has overtaken is not told again.
