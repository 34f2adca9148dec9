# A wave whose plant had lost its last two-slot node asked for nobody

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** During a rollout with its own waves, a fleet file put a plant's only two-slot node in maintenance, or gave it one slot. The wave then waited for second opinions that could not come. Neither `fleet apply` nor status said so, for a day.

**Cause.** Only `rollout start` asked whether each stratum has a node that can compare two versions.

**Fix.** Status asks the same question, and calls a person at once. `fleet apply` names each such wave. It refuses nothing, since a dead node must be able to go into maintenance.

**Test.** `nothing_compares.txtar`, in the tracker's `TestScripts`, failed first.

**Cost.** None.
