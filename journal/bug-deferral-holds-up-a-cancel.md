# The wait of an excused plant held up a cancel, and ended too easily

**Found by** a tester of [that wait](bug-excused-plant-changes-in-a-freeze.md), a model, on processes. The wait had caused the first two.

| How it showed | Cause | Fix | Test, which failed first |
|---|---|---|---|
| One node had been excused in v2's rollout, long ago. A rollout back to v1 was cancelled in a freeze, and the plant stayed on v1, unmarked | HQ takes "no node serves v2" for "has not begun", and the way off an older candidate is a move forward | A node whose last version is from a later rollout does not wait | `TestTheReturnFromACancelledOlderVersionIsNotDeferred` |
| A plant waited on v2 for v3. The rollback of v2 said that it would serve v3, and it dropped to v1 | The wait outlasted the rollback | A version is not deferred once the one before it is withdrawn | `TestARollbackOfTheVersionThatAPlantWaitsOnEndsItsWait` |
| The start of a rollout back to v1 made the waiting plant take v2 | Serving the candidate's version counted as having begun, even before its wave | It counts only from the line's wave | `TestAWayBackThatHasNotBegunEndsNoWaitForAFreeze` |

**Cost.** Such a rollback changes a waiting plant in a freeze, even if it was on a still older version.

**What is left.** A plant that missed the rollout without an excuse does not wait, nor one whose excuse HQ has forgotten. A node on an empty disk boots on the new version, and its
plant follows. A waiting node blames HQ. Each has a test that is expected to fail. From reading, a node that restarts between the cancel and its return escapes the first fix.

**Tried and dropped.** A booting node that avoids deferred versions passed its unit test, and failed the tester's script, also with a load of 4 s. We did not find out why; it may be
that a booting node does not have HQ's word in time.

**Weighed, and not built.** Deferring every version that no node of the plant serves needs no excuse, and would mend the first two of those. But it would make the mistake of the
table's first row in every plant, as after a lifted stop order, and under nodes that lack this fix.
