# Marks stayed capped after the rollback of an uncompared baseline

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Of 352 passed defects that the second opinion rejected, 12 were marked.

**Cause.** HQ and the nodes lifted the cap only if the withdrawn baseline had itself been compared. The manual makes no such exception.

**Fix.** Any withdrawal of the baseline lifts the cap.

**Test.** `TestAnUncomparedReleaseExcusesNoLossOfTheNext`.

**Cost.** More reinspection after such a rollback.
