# A sound model with a bicubic map was refused

**Found by.** A model that tested the clients and connectors, and had written none of them. No release had it.

**How it showed.** A map that was clamped to 0 to 1 and then enlarged scored 1.18, but a threshold of 1.05 was refused. It was the only wrong bound in 317 random ONNX exports and 357 PyTorch ones.

**Cause.** Every `Resize` was taken to keep its range.

**Fix.** A cubic one has no bound.

**Test.** `TestRangesAreFollowedThroughFunctionsBranchesAndAttributes`.

**Cost.** Such a model takes any threshold.
