# A revoked machine stayed trusted in a plant that had missed the revocation, once HQ's data went back

**Found by.** A model that tested the operator's tools left it as a lead, from reading. The lead, a model, took it up after [the same mistake with a join token](revoked-join-token-returns.md), and showed it with three replicas in one process.

**How it showed.** A machine was revoked and the plan key rotated while no plant listened, and HQ's data folders were put back. The plant's next plans had neither.

**Cause.** The identity folders knew of both, but only a restore or a merge repeated them, and no plant was ahead to set off a merge. Tokens alone had a mechanism of their own.

**Fix.** One rule replaces that: a state which trusts anything that the identity folder knows to be ended has lost a part of its history. HQ then goes on as after a restore. It leaps, ends it all again, and pauses its rollouts.

**Test.** `TestAPlantThatMissedARevocationGetsItFromOldDataFolders`, which failed first.

**Cost.** Rollouts are now paused in that case, and plants hear half of their nodes first. A plain restart never sets it off.

**What was tried or weighed, and dropped.** Repeating the revocations without a leap. Each has the epoch of the lost history, so the join token for a replacement would count as made before it, and be refused.

**Second look.** A model that tested the fix on real processes found that it had caused a small bug. A restore spares the last admin token and asks for another. Once that was made, HQ took the spared one for proof of a
new loss, leapt again and paused its rollouts. After a leap, an admin's token alone is now only revoked (`TestTheAdminTokenThatARestoreSparedEndsWithNoSecondLeap`, which failed first).

**Third look.** The next tester, a model, showed that this guess had its own hole: an HQ that had ever been restored took every admin's token for the spared one, did not leap, and ran a cancelled rollout.
HQ now records which token it has spared, as the first tester had suggested (`TestAnyOtherAdminTokenShowsARestoredHQThatItIsBehindAgain`, which failed first). We had chosen the guess to save a field.
