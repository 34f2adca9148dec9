# After an upgrade from release 1, its join token admitted no spare in a cut-off plant

**Found by.** A model that tested the operator's tools in this round, on real processes.

**How it showed.** `replace-node` said "Saved", and the spare never enrolled.

**Cause.** An upgrade begins no epoch, so a plant keeps release 1's plan, which lists no join token, until the next change.

**Fix.** The upgrade's last step is now to make that token anew. Admitting spares in a cut is new since release 1, so this is the step that turns it on.

**Test.** None: only the manual changed. The tester's script leaves the step out, and so still fails.

**Cost.** One command for each plant.
