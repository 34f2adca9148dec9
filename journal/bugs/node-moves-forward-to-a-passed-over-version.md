# After one crash, a node moved forward to a version that its line had passed over

**Found by** a model that tested the core on real processes. The fix is a model's too.

**How it showed.** A line passed over v2 and v3, which missed all of its master defects, and then took v4. v4's runner was killed once on one node.
That node fell back to v1, and at once went on to v3. It marked none of 245 verdicts. If v4 did not load on the node, that lasted for good.

**Cause.** On its way forward a node asked only the agents whether a version was worse. They try only versions after the one that the line runs, so they had stopped naming v3.

**Fix.** A node does not move forward to a passed-over version while its line has a newer one that the plan does not list as passed over. Those are the lines on which the agents may have no trial of it.
The way back does not use this rule, so it leaves no node without a version and holds up no rollback. `rollback --to` gives the version a new place, without the mark.

**Tests.** `TestANodeWhoseVersionCrashesDoesNotMoveForwardToOneThatWasPassedOver` failed first. `TestARollbackMayNameAVersionThatTheLineHasGonePast` and
`TestANodeTakesTheOlderOfTwoPassedOverVersionsOnceItsReferencesAllow` guard what must still work. The tester's two scripts hold on processes.

**Cost.** If the newer version loads on no node of the line, removing the references no longer moves the line to the passed-over one. Rolling the newer one back does.

**Weighed, and not built.** The tester's rule refused every passed-over version but the newest. A line that has passed over two could then never take the older, although the agents still try it.

**Second look.** A tester of the fix, a model, showed that cost on real processes, and that a rollback of the line's own version then has every verdict marked. The old bug was worse, so the fix stays.
Untried: a newer version that has failed here, has never worked here and is on no mate could count for none. `TestALineOnWhichTheNewestVersionNeverLoadsTakesOneThatItsReferencesHaveCleared` is expected to fail.
