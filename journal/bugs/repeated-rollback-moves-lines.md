# Repeating a rollback moved lines

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** `rollback v2 --to v3` left the lines on v1, since v3 had passed no gate. Once v3 was promoted on one line, the same command, typed
to see its progress, moved the others.

**Cause.** A repeat decided anew, and HQ kept no record of what the first had named.

**Fix.** The withdrawal keeps `To`, for its twins too. A repeat with the same one moves only lines that have no version that works.

**Test.** `TestARepeatedRollbackMovesNoLine`, which failed first.
