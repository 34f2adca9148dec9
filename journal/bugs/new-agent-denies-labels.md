# An agent that had copied nothing said that a part had no label

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** With a new agent cut off from the other, `plant find` showed no label and no gap, and exited 0.

**Cause.** `LabelsOf` answered whatever the agent's state.

**Fix.** The history notes that an agent began on an empty disk, until it has reached the end of the other's logs. It answers 503 meanwhile, so the command asks the other. If none answers, the command asks for what there is, and names the gap `uncopied`.

**Test.** `TestAnAgentThatHasNeverCopiedDoesNotSayThatAPartHasNoLabel`, which failed before.

**Cost.** An agent that was merely away, or is on an old disk, can still lack the latest labels until it has copied them.
