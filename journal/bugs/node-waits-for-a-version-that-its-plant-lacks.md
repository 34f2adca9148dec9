# A node waited for a model that its plant lacked

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A plant had heard of a promotion, and was cut off before the download. A node with a damaged or empty disk then asked only for the
new version, and judged nothing, although both agents had the old one.

**Cause.** With no version on its disk a node took the newest, and a download that fails earns no strike.

**Fix.** It takes the newest that an agent holds, if there is one.

**Test.** `TestANodeWithNoModelFetchesOneThatItsPlantHas` failed first.

**Cost.** A new node may load the older version first, while the newer is still crossing the link.
