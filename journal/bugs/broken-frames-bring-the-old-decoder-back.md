# Broken transfers made a node give up its good version for one that passes them

**Found by.** A model that tested [the decoder `strict`](broken-jpegs-are-judged.md) on real processes. That fix had caused it.

**How it showed.** After ten doubtful frames in a row, as from a loose cable, a node dropped its good version as failed. The one before then passed the next 20 with no mark. Rarer ones, over 1 in 1,000, made the next rollout's nodes serve that older version, and the gate compared a blind candidate with it.

**Cause.** A doubtful frame counted as a failure of the version, which is right only while nobody knows whether the camera always writes so.

**Fix.** It counts only until the version has given a verdict on that node. It still counts against a candidate in the gate.

**Test.** `TestAnOlderVersionThatStandsInOnADoubtfulFrameMarksItsVerdict` now sends 40 in a row. It failed first, at the eleventh.

**Cost.** If a camera that always writes junk is fitted later, its nodes no longer go back to the older version, and every verdict is marked until a person acts. This fix [caused a worse bug](shadow-evicts-the-version-that-reads.md), and such frames now count at a tenth.
