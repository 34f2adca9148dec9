# On a line with two models, a second look that counts for nothing is reported as saved

**Found by.** A model that read the fix of [the same silence for first labels](outranked-label-is-reported-as-saved.md). It has been shown only in a package's test.

**How it showed.** `top` and `bore` judge a part, and `top`'s view is labelled good. A second look at the whole part finds a crack, which is `top`'s class. It is saved with no remark, and `top` has no second look. With `model` it counts.

**Cause.** `labelsFor` lets no second look that finds a defect on the whole part count against a model's good label, whatever its class. `Place` weighs it only against other second looks.

**Fix.** None was tried. Counting it changes what stored indexes and a release 4 agent have counted. Reporting it needs an answer of its own: `contradicted` advises a correction and `unattributed` a class, and neither would help.

**Test.** `TestASecondLookAtTheWholePartCountsOrIsReported` is expected to fail.

**Cost.** None.
