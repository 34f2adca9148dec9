# `hq verify` passed a damaged date

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** 39 of the 177 bytes of `backup.json` could be flipped unnoticed, among them the date that `verify` prints.

**Cause.** The label had no checksum of its own.

**Fix.** It has one, in a field that older backups lack. Damage to the list of a model's chunks still passes, and is harmless: a restore cuts them anew from the checked bytes.

**Test.** `TestEveryFlippedBitInABackupsLabelIsFoundOrHarmless`.

**Cost.** None.

**What was tried or weighed, and dropped.** With the cluster's name under the checksum, a backup with another name there lost the message that names it. The state vouches for that field anyway.

**Second look.** A model that checked the promises on real processes found that 2 bytes of the label and 17 of the models' manifests still passed. None changes what a restore gives, but the promise is any byte.
The label must now be exactly what its fields encode to, and the archive ends with a hash of the models' entries. Comparing the manifests' chunks with new ones would have tied old backups to today's way of cutting.
The test is now `TestEveryFlippedBitInABackupsLabelAndManifestsIsFound`, which failed first. A backup that ends right after its models passes, like one of release 2, and is whole.
