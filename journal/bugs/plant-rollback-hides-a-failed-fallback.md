# `plant rollback` did not name a line whose fallback had failed

**Found by.** A model, when the same fault had been mended in the pages.

**How it showed.** The command said "Saved", and nothing of a line whose only other good version does not load there. The plant's page named that line.

**Cause.** The answer was worked out a second time, from the plan alone, without the nodes' reports.

**Fix.** The page and the answer both come from `preview.InPlant`. So the command also names a fallback that is suspended, passed over or for a former product, and no longer
counts a version that has failed as a line's last fallback. What is refused is as before: no report holds up a rollback.

**Test.** `TestAPlantsRollbackNamesALineWhoseFallbackHasFailed`, which failed first. `TestControlRoomPromisesNoFallbackThatHasFailedOnTheLine` now runs the command too.

**Cost.** None. An agent of release 2 does not send the list.
