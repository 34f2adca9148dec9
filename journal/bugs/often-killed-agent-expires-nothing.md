# An agent that was killed within each minute expired nothing

**Found by.** A model that had written none of the code, with random kills of real processes.

**Cause.** Records expire by the agent's running time, which only checkpoints saved: one at the start, and then one a minute.

**Fix.** The running time also goes into a small file, whenever the run's length has doubled. A kill now costs at most about half of a run. Earlier checkpoints would have done
the same, but each writes a table of the index. The file lies in the index's folder, so that copies of a ledger leave it out with the index.

**Test.** `TestAnAgentThatIsKilledWithinEachMinuteExpiresRecords`.
