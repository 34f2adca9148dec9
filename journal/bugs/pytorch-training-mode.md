# A PyTorch model that was exported without `eval()` gave random verdicts

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** The same defective frame was passed 18 to 29 times of 100.

**Cause.** The example runner ran whatever had been exported.

**Fix.** It refuses a graph with an operator in training mode, but only for a candidate, so that no serving version fails after an upgrade. The node
says so in the runner's environment, since runners were written against the exact first message. Operators that are the same in both modes are spared.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`, written with the fix. Its load as a good version is the old behaviour.

**Cost.** The runner must be copied to the nodes again. A version that is never a candidate is not checked.

**Second look.** A tester of this fix, a model, broke it both ways. InstanceNorm in eval mode was refused after `run_decompositions()`, whose operator
has `training=True` and no argument for running statistics at all. And stochastic depth and the dropout of attention were still served, since they have
no argument for the mode: a defective frame passed 20 to 25 times of 100. Now a normalisation counts only if it is given running statistics. An operator
that PyTorch tags as random counts if it is in training mode, has a rate of dropout, or draws a mask, by `bernoulli` or by uniform numbers that are
rounded down or compared. `TestThePyTorchRunnerTellsTrainingModeFromEvalMode` exports 17 layers in both modes, plain and decomposed, and failed first on
13 of the 68. I did not refuse all randomness, nor compare the warm-up's replies: an autoencoder may sample in eval mode and rolled out under release 2,
a GPU's rounding varies, and three runs often draw the same mask. So a model that draws a mask on purpose in eval mode is refused, and one that only adds
noise in training is served: `TestAPyTorchExportThatAddsNoiseOnlyInTrainingIsRefused` is expected to fail.

A later lead was an LSTM with dropout, exported in training mode and decomposed, which the runner takes. That is right: decomposing drops the dropout, and 20 runs gave one result.
