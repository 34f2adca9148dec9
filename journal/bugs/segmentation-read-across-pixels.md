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

**Second look.** A tester of this fix, a model, found that a runner which knows only the first protocol, as one made with `runner.Serve` does, could no
longer roll out a model of [1, N, C]: its refusal of the second was taken for the model's failure. Now only a shape that does not fit fails that second
load. After any other failure the node logs a warning and loads the candidate with the first protocol again, as release 2 would have.
`TestRowsOfClassesRollOutOnARunnerOfTheFirstProtocol` failed first. Such a runner is started three times for a candidate, and planes from it are still
misread, since a list of floats cannot show them: `TestPlanesOfClassesAreNotMisreadFromARunnerOfTheFirstProtocol` is expected to fail.
