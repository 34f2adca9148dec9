# A backup left out a damaged master image and exited 0

**Found by.** A model that tested the fixes on real processes.

**How it showed.** On a plant's only agent, one image had a flipped bit. The backup had 19 of 20, and nothing said to keep the earlier one.

**Cause.** [The first fix](backup-copies-damage.md) took an image that no agent has for one that had been removed.

**Fix.** A backup is partial while an imported reference names such an image. The agent's log names the reference.

**Test.** `TestABackupIsNotWholeWhileAnImportedImageIsLost` failed before. The tester's script and its control pass.

**Cost.** Backups exit 3 until the image is restored, added again or removed, and each is first tried whole.

**A lost collected image breaks no promise.** A backup must have what the agents have, and it has every image that either can read. Collected images are a sample that agents delete unasked, for room and as the set rotates. A rollout's set leaves a lost one out, and the set fills up again. Exit 3 for them would mark every backup of a plant with full disks, and hide the loss of a master. The part's record and label are in the backup, and an import makes a collected image permanent.
