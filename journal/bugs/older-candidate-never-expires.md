# Cut-off one-slot nodes kept a candidate that was an older version

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A rollout had sent the line back to v1, and the plant was cut off. Its nodes kept v1 beyond `health_max_age`, unmarked.

**Cause.** They fell back from v1 the candidate to v1 the good version, which was loaded.

**Fix.** The last known good version is not the candidate in its other place, if the node has another.

**Test.** `TestACandidateThatIsAnOlderGoodVersionExpiresToo`.

**Cost.** A node that restarts in such a rollout first loads the newer version, as with any candidate.
