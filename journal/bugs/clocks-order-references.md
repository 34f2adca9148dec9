# Wall clocks ordered imports and removals, and two restores brought removed references back

**Found by.** A testing model left the lead, and another model showed it in a test of the package.

**How it showed.** An older backup had an import, and a newer one a removal that had known nothing of it. Restored in that order, they brought the references back. Separately, an agent whose clock was an hour fast undid the later edit of the other. And an import that was repeated at a cut-off agent lost to an earlier removal.

**Cause.** Only wall clocks ordered such edits. [To guard against them](restore-brings-back-removed-references.md), a restore removed nothing by its time, so the order of restores mattered.

**Fix.** Edits get their time from a hybrid logical clock, which the nodes keep too. The restore's guard is gone, and an import with a later timestamp always outlives a removal.

**Test.** A new case of `TestARemovalEndsAnEarlierImportThatItsAgentHadLost`, and `TestARepeatedImportOutlivesAnEarlierRemovalThatItsAgentHadMissed`, failed before. `TestTheLaterEditStandsWhateverTheAgentsClocksSay` fails with the fix taken out.

**Cost.** One or two calls to every node before each edit, of at most a second each, and a file on the node. Nodes of release 4 keep no timestamp. Where no node remembers the earlier edit, a wrong clock can now make a restore remove a later import.

**What no fix can end.** If no machine hears of both edits, swap their order and shift one clock to match. Every disk then has the same bytes.

**Weighed.** Keeping the guard for imports that came from no backup. That takes another field, and still brings references back on right clocks, at an agent with an old disk.
