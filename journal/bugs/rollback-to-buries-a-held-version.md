# `rollback --to` of a held version's baseline hid the hold

**Found by.** A model that tried the fixes of the gate left it as a lead. The model that fixed it showed it in a test of the rules.

**How it showed.** v3 was held, and v2 served. After `rollback v2 --to v1`, status listed no hold, and a lift did not bring v3 back. Without `--to`, both worked.

**Cause.** `--to` made v1 the line's newest release, above v3.

**Fix.** A line that falls back to the named version by itself keeps its releases. Any other must get it as its newest, since that is how a node knows a person's choice. The answer then says that it replaces the held version. The hold stays on record, and stands again if that version returns.

**Test.** `TestRollbackToUnderANewerVersionsHoldLeavesThatInSight`.

**Cost.** None.
