# A PyTorch model that learns only from normal parts passed defects unmarked

**Found by.** Two models, of which one tested the clients and one [an earlier fix](model-learns-through-a-view.md). Neither had written the runner.

**How it showed.** An anomaly model updates its background from the parts that look normal. It loaded with no objection, followed a growing flaw, and then passed a defect that it had rejected. Another kept the highest mean brightness, and passed a defect from the first part on.

**Cause.** The runner objects only if its two samples change the state. No set of samples moves every model.

**Fix.** After each part, also a failed one, the runner puts back every buffer that the model writes to and that its outputs depend on. So nothing is left to learn from, whatever triggers the update. The graph names those buffers, and PyTorch's count of writes names those that are reached through a view which no schema admits, as from `atleast_1d`. An objection by the graph alone would also hit observers that are switched off.

**Test.** `TestAPyTorchModelThatLearnsOnlyFromNormalPartsJudgesEachAsExported`.

**Cost.** Each part compares those buffers with their copies, and restores any that differ. Most models have none. A model that is meant to adapt no longer does, and gets no objection unless the samples move it.
