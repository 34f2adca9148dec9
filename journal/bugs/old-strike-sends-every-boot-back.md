# One interrupted load sent a node back to the older model at every later boot

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A node was restarted while it loaded v2, and then served v2 as usual. After each later restart it came back on v1, and in a cut-off
plant it stayed there. One old crash of the runner did the same.

**Cause.** A strike was never cleared when the version then worked, and a boot took every version with a strike for one that does not.

**Fix.** A load that succeeds drops the strikes of loads that were cut short. Those of failures stay, but only to lengthen the next rest: without them
a version that loads and then crashes would be tried every minute for ever. A boot mends the records of earlier releases alike.

**Test.** `TestAVersionThatHasLoadedAgainIsNotHeldAgainstAtLaterBoots` and `TestAStrikeThatAnEarlierReleaseKeptIsNotHeldAgainstAVersionThatWorks`
failed first.

**Cost.** None found.
