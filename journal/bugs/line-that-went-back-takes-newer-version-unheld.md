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

**Third look.** Three known issues were left, all of one kind: an old model that `--initial` brought in late, a retagged line on an untagged
version, and versions that became good under release 2. In each, every order that HQ has agreed, and was wrong. Nothing records which of two models is
the older. What is recorded is each line's own list of good versions, and in none of the three had the line ever had the files. So `goesBack` now
requires the files on that list, and the orders can only take that away. The rule is narrower than the last, so it spares no line that was held before.
`TestALineIsHeldByItsReferencesAgainstFilesThatItNeverHad` failed first in all four of its situations, and so did a new check in the seeded random test.

Tried and dropped, on paper: the list alone, with no order. A line leaves a bad v5 for a v1 that has dropped off its list, which is an ordinary,
compared rollout. The next rollout of v5 then finds v5 on the list, and would spare it the very references that had condemned it. I also dropped a record
of every version that each line has ever had, since it grows for ever and `max_recall_drop: off` already lets a person say the same.

The cost: a way back to a version that is more than three releases old, or that only other lines had, is now held by a proof on references, and is
watched afterwards, unless its file turns `max_recall_drop` off. The guessed order still decides whether a start needs `--reason`, and whether its gate cancels
or withdraws. A wrong guess there lets no version past a test.

A line's list also has versions that the line never reached, because its references passed them over. One that HQ has recorded as passed over does
not count as had. An agent also no longer spares a line that runs an older version than the candidate's files, since it may only lag. I found this by reading, and
`TestALineThatNeverReachedAVersionDoesNotGoBackToIt` failed first.
