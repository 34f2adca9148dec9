# A new leader judged the fleet on the first plant that it heard

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A version that gained 42 defects in three plants and lost 28 in the nearest was withdrawn for ever when the leader was killed.

**Cause.** A new pool starts empty, and the fleet's limits were put to whatever it had.

**Fix.** Nothing is decided on the fleet's totals until each plant's tallies have come or are overdue. An overdue plant counts with its committed totals,
against or for a rollback but never for a pass. The watch after a promotion waits in the same way. A line's or plant's own proof never waits.

**Test.** `TestANewLeaderJudgesTheFleetOnAllPlants`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** With a plant cut off, a fleet-wide rollback comes up to 20 s later after a change of leader. Committed totals are up to a minute old.
