# A version that came without a rollout escaped the checks of a load

**Found by.** A tester of the fixes for [training mode](bug-pytorch-training-mode.md) and [planes of classes](bug-segmentation-read-across-pixels.md), a model.

**How it showed.** Both checks ran only for a candidate. A fleet's first model comes with `--initial`, and was served whatever it was.

**Cause.** A node could not tell a version's first load from that of one which has served since before the checks.

**Fix.** [The decoder `strict`](bug-broken-jpegs-are-judged.md) is that fact, for models that take pictures: no such version is older than the checks. They now run at its every load, and the runner is told so.
I did not reuse `KESTREL_CANDIDATE`, since runners may add any new check under that.

**Test.** `TestAVersionWithTheStrictDecoderIsCheckedAtEveryLoad`, which failed first for both faults.

**Cost.** A line whose first model has such a fault gets no verdicts, where it got wrong ones. A model that gives rows of several classes on protocol 1 loads twice each time, also in a rollback.
If such a version began to serve under an older runner, a newer runner refuses it, so the changelog says to copy the runner first.

**Left.** A model that takes only tensors has no decoder. Marking those too would change every model's digest, and keep all new models from nodes of release 2, for a rare fault.
`TestAVersionThatIsNeverACandidateIsCheckedToo` still shows that.
