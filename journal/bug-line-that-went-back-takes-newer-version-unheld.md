# A line that had gone back took the newer version again against its references

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** A line was sent back from v2 to v1. A later rollout of v2 served there, although the references proved it worse.

**Cause.** Any version on the line's list counted as older, so this too counted as going back.

**Fix.** The list's order counts only if its first version was compared with the rest. After a way back, by a rollout or by `--to`, the versions' own
order decides.

**Test.** `TestALineThatWentBackGoesForwardAgain`, which failed first for both ways.

**Second look.** A tester of the fixes, a model, found three more ways to make a forward rollout count as going back: a cancelled first trial that a
hotfix overtook, a way back under a twin's name, and an empty HQ whose folders were published again newest first. The last came with this fix.
"The versions' own order" was a guess from when a name's first rollout began, with ties broken by the last publish. HQ now records when each version
first became good (`FirstGood`), takes the earliest of the files' names, and puts it in plans, so that a merge need not guess.
`TestVersionsAreOrderedByWhenTheirFilesFirstBecameGood` failed first in all six situations. A plan has one more number for each model. A version that
became good under release 2 has no record, and counts from its first trial. An old model that `--initial` brings in late counts as new, which is a known issue.

**Second look, again.** Another tester, a model, found that this order let a worse version past a line's references. A later version that was promoted
elsewhere during an earlier one's slow trial counted as the older. So did the model of a product that a line was retagged to. One guess decided two things
whose safe sides are opposite. `mayGoBack` is the old rule: it asks for `--reason`, and has the gate cancel instead of withdraw. `goesBack` alone spares a
line its references. It also needs the first trials or the line's own list to agree with the first promotions, and the present version to fit the line's tags.
`TestALineThatOnlyMayBeGoingBackIsHeldByItsReferences` failed first in all three situations. The cost: a true way back is held and watched like any rollout if the
orders disagree, or if a restore has made the trials tie. A worse version in doubtful order is cancelled, not withdrawn. A retagged line whose present version has
no tags is still spared, which is a known issue.
