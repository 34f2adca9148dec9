# `plant replace-node` exited 0 and freed no name

**Found by** a model that tested the operator's tools, on real processes. The node answered, and had once been a spare.

**Cause.** Any earlier replacement of the name passed for this one.

**Fix.** A repeat has the same author and reason, within ten minutes. `TestASpareJoinsACutOffPlantAndHQRatifiesIt` checks it.

**Cost.** A repeat after ten minutes counts as a new command. This was read from the fix, and not measured.
