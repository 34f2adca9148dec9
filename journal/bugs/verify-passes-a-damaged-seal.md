# `hq verify` passed a backup whose seal was damaged

**Found by** a model that tested the operator's tools, on real processes. Under `two_people`, the restore then refused the backup as edited.

**Cause.** [The seal](edited-backup-adds-a-second-person.md) lies in a header, which no checksum covers.

**Fix.** It ends in a checksum, so `verify` needs no key for it. A restore still takes such a backup from `hq admin-token`. `TestEveryFlippedBitInABackupsSealIsFound` failed first.

**Cost.** Nine bytes.
