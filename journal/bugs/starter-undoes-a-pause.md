# With `two_people`, the starter alone undid a colleague's pause

**Found by.** A tester of access and one of the operator's tools, each a model that had written none of the code.

**How it showed.** The starter had paused her rollout. A colleague's pause then exited 0 and was recorded nowhere, and she resumed alone. The same
worked after a plant's rollback, and after a restore.

**Cause.** Who had paused was read from the history's last change of phase, and a second pause changed nothing.

**Fix.** `Rollout.OwnPause` is set only by the starter's pause of a running rollout, and every other pause clears it. She may resume only while it is
set. A pause that changes nothing adds its new reason to the history.

**Test.** `TestTheStarterResumesOnlyFromHerOwnPause`, which failed first for all three.

**Cost.** A rollout that was paused before the upgrade needs a second person to resume it.
