# One line that went back let a version serve on all others against their references

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** A rollout took v2 to the whole fleet, where one line had since moved to v3. Other lines' references proved v2 worse, which was
shown as a doubt, and they served it.

**Cause.** One flag for the whole rollout meant both that the version must not be withdrawn and that proofs do not hold a line.

**Fix.** These are two facts now. `Place.Back`, and `Candidate.Back` in the plan, say that this line goes back, and only that spares it its
references. `SentBack` on a candidate says only that the gate cancels instead of withdrawing, which older agents also understand. At the promotion
only the lines that went back keep it, so the others are watched. The rollout's own counts pool both kinds, so they prove nothing afterwards.

**Test.** `TestOnlyTheLinesThatGoBackAreSparedTheirProofs` and `TestARolloutThatSentOneLineBackProvesNoLossAfterItsPromotion`, which failed first, and
a new step in the scoring board's test of a loss.

**Tried and dropped.** Clearing `SentBack` in the plan for the lines that go forward, on paper only. An agent would then withdraw the version on their
proof, from under the lines that rely on it.
