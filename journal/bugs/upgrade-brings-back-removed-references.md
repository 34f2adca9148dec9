# Upgrading the second agent brought back removed references

**Found by.** A model that tested the fixes on real processes.

**How it showed.** 20 images were imported and removed while one agent ran release 4. After its upgrade the list had all 20 again.

**Cause.** [An earlier fix](restore-removes-later-imports.md) let an import outlive any removal that did not name it, and release 4 drops the names. The other agent also sent states that it had already replaced.

**Fix.** A removal that release 4 has stored takes its time from the audit, and [ends the imports before it](restore-brings-back-removed-references.md). A replaced state is not sent, so no clock decides while both agents know of the removal.

**Test.** `TestARemovalThatRelease4HasStoredEndsTheImportsBeforeIt` and `TestAnOutdatedStateIsNotPassedOn` failed before. The tester's script and its control pass.

**Cost.** The audit's wall clock orders such a removal against an import that it does not name. This was read from the fix, and not measured.
