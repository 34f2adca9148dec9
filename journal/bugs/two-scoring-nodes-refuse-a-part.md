# Two nodes that scored references sent parts to each other

**Found by.** A model that tested the core.

**How it showed.** On a split line of two, both nodes refused 7 to 11 of 255 parts.

**Cause.** Each version had a lease of its own, and each node took the other for free.

**Fix.** One node of a line at a time scores with the version that it serves.

**Test.** `TestOneNodeOfALineAtATimeScoresWithItsServingVersion`.

**Cost.** A split line scores its two versions in turn.
