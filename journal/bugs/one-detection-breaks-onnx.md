# One part with exactly one detection broke the ONNX runner

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** With an export that ends in a squeeze, every part after the first with one pit got 503.

**Cause.** The binding cannot allocate an output without dimensions. The runner noted for ever that all outputs without a stated shape had none.

**Fix.** It is now a guess for each output, which is dropped when a run fails under it. I also tried it for a file that states a list: ONNX Runtime
refuses to be handed an output of another rank than the stated one, and the binding loses the value if it is handed none. There the part with one
detection still gets 503, and later parts are judged.

**Test.** `TestONNXOutputsMayLoseTheirDimensionForOnePart`, which failed first. `TestONNXOutputsMayLoseADimensionThatTheirFileStates` was expected to
fail.

**Cost.** A part whose outputs differ in this from the last one's is run again, once for each such output.

**Second look.** A tester of this fix, a model, found that it leaked. Each wrong guess provoked the binding's error, after which the binding
releases none of the later outputs: a detector that also returned a heat map of 1 MiB grew from 143 to 455 MiB in 600 parts (one quick trial). The
guesses are gone. `cmd/kestrel-onnx/run.go` runs the session through the binding's C functions and copies the outputs itself, whatever their rank. No
part runs twice, and the file that states a list works too, so its test now asserts that. `TestONNXRunnerKeepsNoOutputsOfPartsWithOneDetection` failed
first, with 472 MiB. The cost is that the runner reads five unexported fields of the binding and declares ten of its C functions, which must be
compared at an upgrade. I read three other ways and ran none: the binding's v1.38.1 has the same loop and needs a newer ONNX Runtime, its `IoBinding`
converts outputs with the same function, and putting the squeezed output last helps only if there is just one.
