# A PyTorch model that learns only from normal parts passed defects unmarked

**Found by.** Two models, of which one tested the clients and one [an earlier fix](model-learns-through-a-view.md). Neither had written the runner.

**How it showed.** An anomaly model updates its background from the parts that look normal. It loaded with no objection, followed a growing flaw, and then passed a defect that it had rejected. Another kept the highest mean brightness, and passed a defect from the first part on.

**Cause.** The runner objects only if its two samples change the state. No set of samples moves every model.

**Fix.** The runner also takes the graph's word at the load. It objects if the outputs depend on a buffer of which some value is read before it is filled, and is written with something that depends on the input. PyTorch's count of writes must confirm the write, since `contiguous` and its like may give a copy. Observers of quantization are left to the samples, which move any that is on.

**A fix that failed.** The runner put the buffers back after each part, and told nobody. A model that takes its first part as its golden sample then compared each part with itself, and passed 20 of 20 defects unmarked. A third model found that. The runner no longer changes what a model does.

**Test.** `TestThePyTorchRunnerObjectsToAModelThatLearnsOnlyFromSomeParts`, and a case of `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** Some sound models get the objection: one whose learning is switched off by a flag of its own, an embedding with `max_norm`, and a model that computes in place on a padded scratch buffer. A tester showed the last for plain exports too, since the graph cannot prove that the border stays 0. About 50 other sound models drew no new objection. So does a tally that no output reads, if it shares a block under `no_grad` with the outputs. Of the views that no schema admits, the runner knows `type_as` and `atleast_1d` to `atleast_3d`. A write through another is found only if a sample changes the buffer. A tester showed that with `broadcast_tensors`: 20 defects passed unmarked. The undone restore had caught it, so the new test is less strict there than the one that it replaced. `TestThePyTorchRunnerObjectsToAModelThatLearnsThroughAnyView` is expected to fail. The finder's idea, not tried, is to object to any write that PyTorch counts and the graph cannot explain.
