# A plant that skipped one version withdrew the next everywhere

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 (recall 0.85) was accepted with a raised limit, and p02 kept v1 (0.99). p02 then withdrew v3 (0.90) from p01 too.

**Cause.** A line's lag came from its own list of releases, and a skipped line gets none.

**Fix.** When a line joins a rollout, HQ compares its list with those of the other lines that get or have the version. The lag goes into the plan, and stays with the release. It counts the releases that were accepted as weaker, and those whose rollout skipped or excepted the line. Any other does not count, or after a pilot on one line the next rollout would rest on that line alone.

**Test.** `TestALineThatARolloutLeftOutLagsInTheNext`.

**Cost.** A field in the plan. A loss on such a line only holds the version there. Agents of release 4 ignore the field.
