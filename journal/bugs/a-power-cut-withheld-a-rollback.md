# An acknowledged rollback never reached a plant after a power cut

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** With one replica dead, the other two acknowledged a rollback and restarted at once. The plant went on with the version, although both disks had the entry.

**Cause.** A disk learns that an entry is committed with the next entry, or after a second. A replica without a majority applies no further. Only some revocations committed a second entry.

**Fix.** `Replica.SaveCommit` commits that entry, and every caller's change and sign-out waits for it. The leader does the same at once for its own decisions. The special path for revocations is gone.

**Test.** `TestARollbackReachesAPlantAfterAPowerCutAtItsAcknowledgement`.

**Cost.** A command's answer takes two commits. The stop order still goes out before the first, and plans before the second. A command that loses its majority between the two exits 3.
