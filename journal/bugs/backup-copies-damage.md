# A backup copied damage and exited 0

**Found by.** A model that tested the core on real processes, and had written none of the code. Another found it among the operator's tools.

**How it showed.** With one bit flipped in each of three files, the restore brought back no record, label or image, although the other agent was sound.

**Cause.** Files were copied as bytes, and the backup's sum then vouched for the damage.

**Fix.** Each log is checked as it is copied, and the catalog is written from memory. New damage starts the repair and breaks the backup off, and the command asks the other agent.

**Test.** `TestABackupThatMeetsDamageFailsUntilThatIsRepaired` and `TestEveryAnswerIsWholeOrSaysSoUnderRandomFaults` fail with the fix taken out. The tester's script and its control pass.

**Cost.** Each file of records is read twice; the time was not measured. The index is not checked, since a restored agent rebuilds a damaged one.

**Weighed.** Writing the logs anew through their readers would move every entry. A restore mends by position, so the files keep their bytes.
