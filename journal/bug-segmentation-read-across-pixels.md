# A segmentation model's classes were read across its pixels

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** An output of [1, 2, H, W] with `classes` published and loaded. Neighbouring pixels were taken for the two classes, so a scratch of
1.0 scored 0.5 and passed.

**Cause.** The first protocol has no shapes, and any count that the classes divide was accepted.

**Fix.** Publishing refuses an ONNX file that shows it. Otherwise a candidate that gives more than one row is loaded again with the second protocol,
whose warm-up checks the shape. Using that protocol for all models with classes would have failed serving versions after an upgrade, and runners that
know only the first.

**Test.** `TestPublishingRefusesAPlaneForEachClass`, which failed first, and `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`,
whose load as a good version is the old behaviour.

**Cost.** Such a candidate loads twice, and needs a runner with the second protocol. A version that is never a candidate, as with `--initial`, has
only the check at publishing.
