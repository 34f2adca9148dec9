# A PyTorch model that learned from parts went blind

**Found by.** A model that tested access and the runners, and had written none of the code.

**How it showed.** `eval()` leaves the observers of quantization on. A defect was rejected, and after 600 good parts was passed.

**Cause.** The runner looked only for operators with a training mode.

**Fix.** It runs the model once, and objects if that changes a buffer or parameter on which an output depends. The graph alone cannot tell, since an observer that is off has the same operator. A mere counter is allowed.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** A load takes one more inference and two checksums of the weights, at the priority of inference. That was not timed.
