# A threshold above a clamp was published if the clamp's limits lay in external data

**Found by.** A model that read the check of ranges. It was a lead, and the test showed it.

**How it showed.** A `Clip` whose limits were in another file, as `size_threshold=0` saves them, counted as unbounded.

**Cause.** Only constants within the ONNX file were read.

**Fix.** Constants of up to 16 KiB are read from the model's other files too.

**Test.** `TestLimitsInExternalDataBoundAnOutput`.

**Cost.** A few small reads at each publish and load.
