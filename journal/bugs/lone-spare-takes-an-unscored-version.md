# A spare that started alone brought its line a version that it had never scored

**Found by** an owner of the area, a model, by reading. It was then shown in an agent's rules.

**How it showed.** A line was off on v1 while v2 was promoted. Its first node to return had an empty disk, took v2 unscored, and its mates followed.

**Cause.** An agent learned what a line runs only from its nodes' last statements, which it keeps in memory and which a new boot replaces. With none, a line looks new, and a new line
rightly starts on the newest version.

**Fix.** An agent saves, for each line, what the last node to take up a version said. That stands in only while no node that it has heard has served anything.

**Tests.** `TestAnAgentRemembersWhatALineRanWhileOnlyNewDisksAnswer` failed first. `TestASpareThatStartsAloneScoresWhatItsLineMissedAndMarksItsLastResort` runs it on processes, and was written with the fix.

**Cost.** A field in the agent's memory, which release 2 drops. If the record is stale, as on an agent that was down while the line moved on, a lone spare boots on the older version
and scores the newer one first.

**What is left.** Agents that have not heard the line since they got new disks, or since release 2, have no record. Then no running machine of the plant can tell the line from a new one
(`TestASpareThatStartsAloneBringsItsLineNoUnscoredVersion`). To wait for a mate would stop a line whose other nodes are dead.

**Weighed, and not built.** The epochs that agents already save for each node say when it last served, but not what: a line can stamp a promotion's epoch while it is still scoring.
