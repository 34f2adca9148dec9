# One part with exactly one detection broke the ONNX runner

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** With an export that ends in a squeeze, every part after the first with one pit got 503.

**Cause.** The binding cannot allocate an output without dimensions. The runner noted for ever that all outputs without a stated shape had none.

**Fix.** It is now a guess for each output, which is dropped when a run fails under it. I also tried it for a file that states a list: ONNX Runtime
refuses to be handed an output of another rank than the stated one, and the binding loses the value if it is handed none. There the part with one
detection still gets 503, and later parts are judged.

**Test.** `TestONNXOutputsMayLoseTheirDimensionForOnePart`, which failed first. `TestONNXOutputsMayLoseADimensionThatTheirFileStates` is expected to
fail.

**Cost.** A part whose outputs differ in this from the last one's is run again, once for each such output.
