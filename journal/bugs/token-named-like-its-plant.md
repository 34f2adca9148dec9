# A token with its plant's name ended an empty HQ's wait for its restore

**Found by** a tester of the operator's tools, a model, on real processes.

**How it showed.** Plant `p01` had a label token `p01`, and had once rolled a version back itself. HQ lost its disks in a rollout, and the plant called before the restore. HQ then took itself for changed by a person:
it gave the plant a plan without the candidate, made a backup of nothing, and asked for `--replace`.

**Cause.** History names a plant and a token in one field, and `blankIn` took any token's name there for a person.

**Fix.** Only a token that belongs to no plant counts, since the others can change nothing at HQ. `TestATokenThatIsNamedLikeItsPlantEndsNoEmptyHQsWaitForItsRestore` failed first.

**Not done.** A token of HQ's own roles can still have a plant's name, and the history then does not tell the two apart. To refuse such names would break jobs that make them, and nothing else was tried.
`TestTheHistoryTellsAPlantFromATokenOfItsName` is expected to fail.

**Cost.** None.
