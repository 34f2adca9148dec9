# A PyTorch model that draws a mask on purpose does not load in a new cluster

**Found by.** A model that read [the checks of a first load](first-version-is-not-checked.md). Another reproduced it on real processes.

**How it showed.** An export in eval mode of `x * (torch.rand(2) < 0.8)` served in a lab of release 2. In a lab of today's code, the same folder failed its load with "call eval()".
It fails as a candidate too. It gives no wrong verdict, and the manual's move to a new cluster shows it at a line's first node, while the others still serve.

**Cause.** [The check for training mode](pytorch-training-mode.md) spares files that HQ has known since release 2, and a new cluster knows none.

**Why it stays.** Nothing was built, since neither side has the fact that a fix needs.

- The runner cannot tell. That expression is also stochastic depth in training mode, word for word ("depth by comparison" in `e2e/pytorch_modes.py`), and an export does not record its mode.
  Taking it brings back a model that passed a defective frame 20 to 25 times of 100.
- HQ cannot tell. The move empties every folder, and trusts nothing of the old cluster. A model without pictures has the same bytes whichever release published it.
  Sparing whatever comes with `--initial` would undo the fix for a fleet's first model.

A fixed mask gives the same part the same verdict, and loads. The runner is an example, so its owner can also take the check out.

**Test.** `TestAPyTorchModelThatDrawsAMaskOnPurposeLoadsInANewCluster` is expected to fail.
