# A version that loses eight points on one line is promoted there

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it shows.** In the benchmark, recall 0.90 on one line of 600 is promoted in two of three runs.

**Cause.** A line's own labels need only rule out the loss of half of its defects, and 20,000 parts count as one such label. A labelled defect of an equal version gives about 0.06 nats against a loss of eight points, so ruling that out takes about 75 of them, not ten.

**The attempt.** Scratch builds changed the limit in `record.ownLoss`. They ran `kestrel lab bench gate` on seed 2801, with second looks: 24 runs of the bad version, and 4 of an equal one. Minutes are medians.

| A line must rule out | Promoted there | Minutes to the promotion | To the last line (target 200) |
|---|---|---|---|
| 50%, as today | 17 of 24 | 152 | 152 |
| 20% | 12 of 24 | 120 | 253 |
| 8% | 2 of 24 | 168 | 506 |
| 8%, and parts count for nothing | 0 of 24 | 170 | 687 |

So the rule works, and hardly delays the promotion, since such lines follow late. Only the last form could meet the target of 1%, and under it a line without defects never gets a version.

**Fix.** The line still gets the version, and [marks its lost defects](../marks-until-a-loss-is-ruled-out.md) until it has ruled out the loss. The attempt above was not adopted. It was not tried with a plain lab, leaning inspectors or small labs, where a wait like this [has kept sound versions out](../mending-the-gates-rules.md#two-rows-that-stayed-worse). It also multiplies by seven the labels that the manual, the estimates and the demo ask of every line.

**Test.** `TestALineThatLosesEightPointsNeverCapsItsMarks`, on the input of the test that expected no promotion.
