# A change window opened on a line in doubt

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** In a test of HQ's rules, a line left its shadow while status said that it was held.

**Cause.** Opening a plant did not ask the gate.

**Fix.** No plant opens while the gate holds one of its lines that is in shadow, unless the wave is waived, nor before a new leader has its counts.

**Test.** `window_and_doubt.txtar`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** Other plants whose windows are open at the same moment wait too.
