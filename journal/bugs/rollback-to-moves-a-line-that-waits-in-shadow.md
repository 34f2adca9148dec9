# `rollback --to` moved a line that only waited for its own labels

**Found by.** A model that tried to break the fixes of the gate.

**How it showed.** A line ran v3 in shadow, under the hold that awaits its labels. `rollback v3 --to v2` gave it v2, which it had never tried, and which passed 308 of 308 defects unmarked.

**Cause.** Only a shadow wave counted as shadow.

**Fix.** That hold does too. The first fix saw it only while the rollout ran: after the promotion the line was still moved, and a repeat of the command listed it as left out, and exited 1. `State.inShadow` is now the one rule, and a rollout that is stopped records its answer.

**Test.** `TestRollbackToSparesALineThatWaitsForItsOwnLabels`.

**Cost.** The line keeps its own version. A field in HQ's state. A rollout that release 4 stopped lacks that, so a later `--to` lists its lines in shadow as left out.
