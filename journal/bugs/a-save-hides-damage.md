# A save kept damaged records from being mended

**Found by.** A model that had written none of the code, with random faults on real processes whose index was limited to 64 KiB.

**How it showed.** An agent lacked 36,108 passes of a file that was cut short. Its traces named the damage, but it did not fetch them.

**Cause.** Damage only brought the next checkpoint forward, and a save for any other reason counted as that checkpoint. The largest plant saves so often that none might have come.

**Fix.** Only the checkpoint that acts on damage counts.

**Test.** `TestASaveForAnotherReasonDelaysNoMending`.
