# A cleared doubt outlasted master images that proved the loss

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Labels cleared a doubt. Further images proved the version worse, and it was promoted all the same.

**Cause.** One flag answered both outcomes, at HQ and in the plant. A waiver also cleared a loss that was proven only after it.

**Fix.** A loss has its own flag, `loss_accepted`, and `ReferenceOutcome.Holds` is the one rule for the gate, the tracker and the agents. Only a waiver sets the flag, and only for the lines whose loss HQ knew when it was given.

**Test.** `loss_after_a_doubt.txtar` in `internal/hq/tracker`, and `TestALossIsProvenOnPartOfTheSet`.

**Cost.** A field in the plan. A loss that was waived under release 4 holds its line again after the upgrade, unless the line serves the version by then.
