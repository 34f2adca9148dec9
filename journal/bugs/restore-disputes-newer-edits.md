# `plant restore` puts a newer correction in dispute, and a newer mapping out of use

**Found by.** A model that tested the operator's tools, on real processes. Release 4 has it too.

**How it showed.** Both agents lost their disks and started empty. A label was corrected and a mapping saved, and the restore then exited 0. The part was disputed, so its defect counted as unlabelled, and neither mapping applied. `plant find` and `plant mappings list` said so. With the restore first, all was well.

**Cause.** An edit replaces only those that its agent had. The empty agent had none, so the backup's look like those of an agent that was cut off.

**Fix.** None was tried. An edit would have to follow everything in a backup from before its disk began. That changes how both agents order labels, also beside release 4, and there was no time to test it.

**Test.** `TestARestoreDisputesNoNewerCorrection` and `TestARestoreLeavesANewerMappingInUse` are expected to fail.

**Cost.** None.
