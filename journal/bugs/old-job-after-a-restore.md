# After a restore, an old job's file sent lines back with no reason

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** v2 and v3 were rolled out after the backup. After the restore, v2's job ran again, and the line left v3.

**Cause.** The reason was asked only for a version with a rollout on record, and HQ had lost that record.

**Fix.** It is also asked for a version whose rollout HQ may have forgotten.

**Test.** `TestAnOldJobSendsNoLineBackWithoutAReason`, whose new situation failed first.

**Cost.** The file of the newest such version still exits 2, saying that every line has it, where a remembered one exits 0.

**Second look.** Ordering versions by when they first became good brought this back, as a rerun of the tester's script showed. A restore kept the
models of the state that it replaced, but not those epochs, so they tied. It now keeps both. `TestARestoreKeepsTheOrderOfVersionsThatTheBackupLacks` failed first.
