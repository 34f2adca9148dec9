# One line with no time for its references held the whole fleet

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** In a test of HQ's rules, every plant was still in shadow after an hour, and nobody was called.

**Cause.** `stillScoring` stopped the wave for any line.

**Fix.** Scoring is a hold like any other, so it keeps back only the line's plant. It calls a person once the plant says that it stands still.

**Test.** `references.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.
