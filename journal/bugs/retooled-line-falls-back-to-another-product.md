# A rollback gave a retooled line the model of its former product

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A line changed its product tag, and a rollout replaced its model. When that model was rolled back, the old product's model returned
and passed parts unmarked.

**Cause.** `makeGood` put the new release in front of all the earlier ones, and never asked whether those were still for the line.

**Fix.** `makeGood` drops the earlier releases that the line's tags do not fit. Until then they stay, so a slip in a tag still stops no line.

**Test.** `TestARetooledLineDoesNotFallBackToItsFormerProduct`, which failed first.

**Cost.** A retooled line has no fallback and no second opinion until its next release, and a rollback there needs `--to`.

**Second look.** A tester of the fixes, a model, found that this fix could stop a line. The promotion dropped the former product's version also where the
new one had never loaded, so after a restart of each node the line judged nothing. Over an untagged version it fell back to that instead.
A promotion now drops only what a line is heard not to need. Otherwise HQ records the line as retooling, and the leader commits `Retooled` once its
nodes serve the new version. `TestARetooledLineKeepsItsFormerVersionUntilItServesTheNewOne` failed first. Three tests that expected the drop on an
unheard line now say that it was heard. The cost: a rollback that comes before that report returns the line to the former product, which is a known issue.
Dropping every unfit fallback whenever a line serves a fit version needs no record. I left that on paper, since a slip in a tag would then cost a fallback.

**Third look.** That known issue needed no cut link: one dead or lagging node keeps HQ from committing `Retooled`, and a line that was retooled under
release 2 has no such record at all. A plan now names each line's `Former` versions: those that its tags do not fit, and that one which they do fit
has followed. It is worked out from the line's list, with no new record. A node whose line has only such a version left marks every verdict, as on a withdrawn one.
The rollback and status name the line, `KestrelLineHeld` fires, and `--to` moves it like a held line.
`TestALineThatFallsBackToItsFormerProductMarksEveryVerdict`, `TestAPlanNamesTheVersionsOfALinesFormerProduct` and
`TestARollbackNamesALineThatIsLeftWithItsFormerProductAndToMovesIt` failed first. The seeded random test checks it after each step.

Tried and dropped, on paper: taking the former versions off the list at the rollback. A stop order, or a cut-off plant's own rollback, moves the nodes
before any such plan arrives. And a line on which the new version never loaded would judge nothing after a restart, which was the second look's bug.

The cost: such a line, which never left its former version, marks every verdict too once the new one is rolled back. Putting its old tags back ends that.
Nodes of release 2 ignore the field.
