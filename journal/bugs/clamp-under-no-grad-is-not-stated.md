# A PyTorch model under `no_grad` stated no range

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** With a threshold above its clamp it passed 12 of 12 defects unmarked. So did a clamp at a whole-number tensor.

**Cause.** The runner followed no value into a subgraph, and read only floating-point constants.

**Fix.** It does both. A later tester showed that the first fix marked a sound model which changes one of a block's results in place, so that now gives no bound.

**Test.** `TestThePyTorchRunnerBoundsAModelsOutput`.

**Cost.** None.
