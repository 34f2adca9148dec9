# Status omits a hold while its line makes another product

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line's wait for its first labels left `holds` 20 s after a changeover, and came back with the product. The record check shows it too.

**Cause.** `standingHolds` skips such holds of a resting product.

**Fix.** None. It was found too late for a fix and its tester.

**Test.** None.

**Cost.** None.
