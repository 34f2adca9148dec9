# A calibrated PyTorch model could learn through a view unnoticed

**Found by.** A tester of the fixes, a model that had written none of them.

**How it showed.** A model unpacked a buffer and kept its highest input there. After one spike it passed a defect with no mark. A sound model that wrote to an unread buffer with `out=` got the objection instead.

**Cause.** [The check](half-float-model-learns-unseen.md) followed only slices, and took an operator's first argument for the one that it writes.

**Fix.** Each operator's schema says what it may give a view of, and what it writes. The runner follows that, also out of a block under `no_grad`. A write with `out=` counts as a fill.

**A fix that failed.** The first form took `where` and `scatter` with `out=` for the fills of a decomposed export, and such a model did not load. Another model found that by giving 29 small models to the old runner and the new.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** Any view but a slice counts as a read of the whole buffer. So a scratch buffer that is filled through one gets the objection, as it did before. So does one that takes one of several results, as of `sort` with `out=`.
