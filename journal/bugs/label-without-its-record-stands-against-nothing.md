# A label whose record was missing did not stand against an opposite one

**Found by.** Seed 83 of `TestTracesAndLabelsUnderRandomFaults`, which a model ran.

**How it showed.** Both agents lost their disks, and a node brought back labels whose records were gone. The test called them lost. They were stored, but an opposite label without `judged` was not called contradicted, and once the record was back the part no longer counted by its first label.

**Cause.** Such a label waits under the time of its verdict, and a label without a time looked only among its own kind.

**Fix.** The index notes the time of an id's last waiting label. A bare id then names that label as earlier, except on a line that reuses ids.

**Test.** `TestALabelWhoseRecordIsMissingStandsAgainstALaterBareID` failed before. Seed 83 passes unchanged.

**Cost.** One more key in the index for each label that comes before its record, which in a rebuild is every label. Labels that release 4 has indexed lack the key.

**Seen again.** A testing model's record of real processes, from before the fix, has one such part: its record was lost with a revoked node and both agents' disks, and the opposite label was not called contradicted. We read that record, and did not run its scenario again.
