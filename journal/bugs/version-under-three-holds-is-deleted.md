# HQ deleted the version that a line served under three holds

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2, v3 and v4 were held, and `model delete v1` exited 0.

**Cause.** `InUse` kept the three newest taken releases, held or not.

**Fix.** It also keeps the three newest that are not held.

**Test.** `TestTheVersionThatALineServesUnderThreeHoldsIsKept`.

**Cost.** Up to three more models at HQ for each name, under holds.
