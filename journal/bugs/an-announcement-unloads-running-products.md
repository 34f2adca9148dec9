# A refused announcement unloaded the running products

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A third product was announced to a full line that mixed trays. The command exited 1, and a third of the next minute's parts had no verdict.

**Cause.** Between its trays, a name's claim came after an announced one's.

**Fix.** As for [a rollback between trays](a-rollback-between-trays-unloads-every-node.md). A name also keeps its slot for twice its usual gap, by the clock, so that a line which has stopped still gives way.

**Test.** A scenario of `TestChangeovers`: "an announcement takes no slot from repeating trays".

**Cost.** After mixed trays, a full line [took up to a minute to prepare](stopped-trays-delay-an-announcement.md).
