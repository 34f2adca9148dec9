# `hq verify` passed a damaged date

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** 39 of the 177 bytes of `backup.json` could be flipped unnoticed, among them the date that `verify` prints.

**Cause.** The label had no checksum of its own.

**Fix.** It has one, in a field that older backups lack. Damage to the list of a model's chunks still passes, and is harmless: a restore cuts them anew from the checked bytes.

**Test.** `TestEveryFlippedBitInABackupsLabelIsFoundOrHarmless`.

**Cost.** None.

**What was tried or weighed, and dropped.** With the cluster's name under the checksum, a backup with another name there lost the message that names it. The state vouches for that field anyway.
