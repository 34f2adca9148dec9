# An agent could withdraw a version on half of a batch of labels

**Found by.** A model that ran the ledger's tests under the race detector on a busy machine.

**How it showed.** `TestAPlantTellsHQOnWhatItWithdrewAVersion` timed out once, waiting for a proof with all 586 labels of its batch. With a check forced three quarters of the way through, the proof had 438. We did not see the failed run's own proof, and did not show this on real processes.

**Cause.** The check of the evidence runs each second without the ledger's turn, also while a batch is being counted. A correction later in that batch could then come too late.

**Fix.** The check waits for the batch.

**Test.** `TestAnAgentDecidesNothingOnHalfOfABatch`, which failed before.

**Cost.** A decision can come later by the time that one batch takes to count. If the index's disk hangs just then, only the other agent decides.
