# Time under a hold counted as a serving wave's soak

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A version was promoted after 0.2 s of verdicts on a required line, with `min_soak: 30s`.

**Cause.** A line soaked whenever it judged parts with the candidate, also in the shadow of a hold.

**Fix.** A hold stops the line's meters once its wave should have it serve.

**Test.** `TestTimeUnderAHoldIsNoSoak`.

**Cost.** A wave takes longer by the time of its holds.
