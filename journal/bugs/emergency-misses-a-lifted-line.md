# A repeated emergency did nothing for a line whose hold was lifted

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** In a freeze, v2 was promoted, held and lifted. Another emergency start said "already done", and the line stayed on v1.

**Cause.** A start took the line's newest release for the one that it serves.

**Fix.** An emergency also takes the lines that have yet to return from a lift.

**Test.** `TestAnEmergencyReturnsALineToAVersionThatWasLiftedAfterItsPromotion`.

**Cost.** None.
