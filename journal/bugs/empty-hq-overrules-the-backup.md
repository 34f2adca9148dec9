# What an empty HQ told its plants overruled the backup that followed

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** Replicas start empty before a restore, and plants call within seconds. A running rollout that the backup had was then cancelled. A
plant that had been cut off since before the backup undid its newer settings and tokens.

**Cause.** The empty HQ signed each plant's old state under a new, high epoch, without the rollout. The restored HQ took those plans for a
continuation of the backup.

**Fix.** An empty HQ gives no plan to a plant whose own has a rollout, until a person restores or changes something. Withdrawals pass as before, and
status says why it waits. A restore notes the plants whose plans were no newer than the backup, and does not merge what the empty HQ gave them.

**Test.** `TestWhatAnEmptyHQToldAPlantUndoesNothingInTheBackup`, which failed first. `TestAnEmptyHQEndsNoRolloutBeforeAPersonHasActed` came with the
fix, since it calls the new rule.

**Cost.** After lost disks, such a plant shows as pending until somebody acts. Its lines give the candidate up after `health_max_age`, as in a cut.

**Tried and dropped.** Letting an empty HQ sign nothing at all, on paper only. It is one rule instead of two, but the manual promises that plants come
back with no command.

**Second look.** A tester of the fixes, a model, suspected this note across two disasters, and Go tests showed it both ways. "No newer than the backup"
compared epochs of different histories, so a plant that was cut off through an earlier restore lost a promotion that only it knew. And after a second
empty HQ the old plan overruled the backup again. The note is gone. An empty HQ's plan now names the plan that it repeats (`Repeats`), and an HQ that
knows that one takes no lines or tokens from it. `TestAPlantThatWasCutOffThroughTwoDisastersKeepsWhatOnlyItKnows` and
`TestWhatTwoEmptyHQsToldAPlantUndoesNothingInTheBackup` failed first. Neither was played on processes.
