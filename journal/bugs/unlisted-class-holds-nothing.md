# A class that the fleet file did not list held no wave

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** With 18 labelled cracks, all missed, a version was promoted. With more it was withdrawn, for "a lower recall" and no class.

**Cause.** Doubts that named such a class were deleted before they left the plant.

**Fix.** They leave without the name, under a ground of their own.

**Test.** `TestHQHearsOfAnUnlistedClassWithoutItsName`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** An HQ of an earlier release has no words for the ground.
