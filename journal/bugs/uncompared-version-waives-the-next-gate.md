# A held, uncompared version switched off the next one's gate

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 had `max_recall_drop: off`, and was held on a line. v3 had a recall of 60% there against the baseline's 80%, and served despite 300 master images and second looks.

**Cause.** A comparison across any uncompared release tolerated a loss of 100%, whether that release was held, missed or withdrawn.

**Fix.** `Release.Across` allows only the loss that a file has stated. An uncompared release turns a withdrawal into a hold. A bound by its `min_recall` would still have tolerated 20 of this case's 25 points, and a release from `rollback --to` has none.

**Test.** `TestAnUncomparedReleaseExcusesNoLossOfTheNext`.

**Cost.** The successor of a version that was accepted as weaker without a comparison is held where it meets the older, stronger one, until a person lifts that.
