# The PyTorch runner's own sample failed a sound model's load

**Found by.** A model that followed a tester's lead, and had not written the check.

**How it showed.** The lead was a model that takes the maximum of the pixels above 40, on levels up to 255, and fails its warm-up. Release 4 refuses it in the same words: the last sample is nearly black, so the mask is empty. No verdict is wrong, and another sample would make nodes of the two releases disagree, so that stays, and [the manual](../../docs/runners.md#checks-at-a-load) now names the sample. But a model that takes a camera's number and knows only camera 0 loaded with release 4's runner, and not with this one.

**Cause.** [The search for state](half-float-model-learns-unseen.md) runs the model on noise of its own, with whole numbers 0 and 1. The node's sample has only zeros there. An error in that run failed the load.

**Fix.** The error counts only if the model writes a buffer that its outputs depend on. Then nothing could show that it is sound.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** A model that refuses the noise and has a scratch buffer still does not load. On a GPU, a wrong index may leave the device unusable for that process. That was not tried.
