# A PyTorch model in 16-bit floats could learn from parts unnoticed

**Found by.** A model that read the runner. It was a lead, and the test showed it with the real runner.

**How it showed.** A model that sums up its inputs was refused in FP32, and loaded in FP16.

**Cause.** The trial run had noise only for FP32 and UINT8, and zeros change no sum.

**Fix.** Every datatype gets noise. Whole numbers other than UINT8 are 0 or 1, since they may be indices.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** None.

**What a tester showed.** A model that tested the clients found the same for UINT16, and that noise cannot move a maximum which a calibration has raised. A model whose graph writes to its state now gets a second run on extreme values, and the state is put back afterwards.
Another noticed that a sound model which raises `IndexError` on those values then failed to load. Any error of that run is now ignored.
