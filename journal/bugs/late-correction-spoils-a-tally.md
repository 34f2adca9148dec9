# A correction of a very late label made HQ drop a plant's totals

**Found by.** A tester of the gate, a model, with random input. It was then shown in a test of the gate, and not on processes.

**How it showed.** A plant's tally had -8 defects in one cell, so HQ took it for malformed and said nothing.

**Cause.** The labels came after their window had been dropped, and counted for nothing. A record that was over a week late began the window again, and corrections then took those labels back.

**Fix.** The counts that leave the plant stop at zero. The watch knows no single part, so it cannot tell such a correction from another: the counts can still be short by those labels.

**Test.** `TestCorrectionsOfLabelsThatNeverCountedSpoilNoTally`, which failed first.

**Cost.** None.
