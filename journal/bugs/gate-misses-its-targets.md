# The gate misses four of its own targets

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it shows.** It takes 1,339 labelled defects to pass an equal version (target 1,000), 261 to stop recall 0.90 (200), and 33 to stop 0.50 (25). With a plain lab, leaning inspectors and drifting false rejects, a sound version stays held.

**Cause.** The first three are from the case in which the two versions err independently, which gives the most noise. The tests also allow for wrong labels and runs of defects, which that case lacks. How much each of these costs was not measured. In the fourth, [the counts are also a true loss's](../mending-the-gates-rules.md#trade-offs-that-stand).

**Fix.** None was tried for the first three, which are matters of speed. The fourth is a limit, and the hold asks for a person.

**Test.** The benchmark marks the three as missed. `TestAHoldCallsAPersonAfterADayOrAnHourWhereMarksGoUnlabelled` has the fourth.
