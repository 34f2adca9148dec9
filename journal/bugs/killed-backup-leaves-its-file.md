# Each backup that was killed left a hidden file for good

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** The files piled up beside the target, with the webhooks' secrets in them.

**Cause.** Each run chose a new name, and nothing removed old ones.

**Fix.** A backup locks its file, and removes those of the same target that nobody has locked.

**Test.** `TestBackupRemovesWhatAKilledOneLeftButNotWhatARunningOneWrites`.

**Cost.** Files that release 2 left have other names, and stay.

**What was tried or weighed, and dropped.** One fixed name could be made beforehand by another user of a shared folder, who would then get the secrets.
