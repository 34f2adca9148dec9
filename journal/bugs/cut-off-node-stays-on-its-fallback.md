# In a cut-off plant, one crashing frame put a node on the older model until the link returned

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A frame crashed the good v2, and the node fell back to v1. It then waited for HQ before it would load v2 again.

**Cause.** Falling back overwrote the version last served, so v2 had become a step forward.

**Fix.** The node remembers a good version that it left without its being stopped, and returns to it with no word from HQ while it is still good.
Without the fault it would have gone on serving that version anyway. Our first try broke a line that is sent back, whose one-slot nodes pass through
the older version as a good one: they returned to the newer at once. So the candidate comes first while HQ is heard.

**Test.** `TestACutOffNodeReturnsToTheGoodVersionThatItLost` failed first.

**Cost.** A cut-off node may return to a version that HQ has withdrawn meanwhile, which its mates are serving too.
