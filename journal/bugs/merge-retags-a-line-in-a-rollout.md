# Two faults that random commands found

`TestLinesChangeOnlyWhenTheyShould` plays seeded commands, fleet files, restores and merges against HQ's rules. It fails on the rules of release 2. The model that
was mending those rules wrote it, and it found two more faults in its first hundred seeds. Neither was run on processes.

**A merge changed the tags of a line in a rollout.** The promotion then gave the line a model that was not for it. A fleet file that does this is refused, but a
merge cannot refuse. A line now leaves a rollout whose version is not for it.

**A promotion left a retooled line with nothing.** This one came from the fix that drops a former product's versions. The line's plant had rolled the new version
back, so the line lost the old ones and gained none. A promotion now leaves such a line alone.

**The random test on release 2.** I copied `TestLinesChangeOnlyWhenTheyShould` into the rules of d0eb039, less the two checks and the one allowance that
name fields which those lack, and without the step `Retooled`. Of its 500 seeds, 391 failed: 148 sent a line back without a reason or into its own files, 110 let a line join a
running rollout, 63 gave a line another product's model, 52 changed a good version without a cause, 12 did so in a merge, 4 left a line out of a
rollback's wait, and 2 moved a line by a repeated rollback. Today's rules passed 4,000 seeds.
