# Two faults that random commands found

`TestLinesChangeOnlyWhenTheyShould` plays seeded commands, fleet files, restores and merges against HQ's rules. It fails on the rules of release 2. The model that
was mending those rules wrote it, and it found two more faults in its first hundred seeds. Neither was run on processes.

**A merge changed the tags of a line in a rollout.** The promotion then gave the line a model that was not for it. A fleet file that does this is refused, but a
merge cannot refuse. A line now leaves a rollout whose version is not for it.

**A promotion left a retooled line with nothing.** This one came from the fix that drops a former product's versions. The line's plant had rolled the new version
back, so the line lost the old ones and gained none. A promotion now leaves such a line alone.
