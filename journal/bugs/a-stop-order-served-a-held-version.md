# A stop order for its baseline put a held version in service

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** v2 was held. `plant rollback v1` exited 0, and v2 then passed every defect, with its verdicts marked. A suspension of v1 did the same.

**Cause.** HQ counted no held version as a fallback, but the plant's two checks did.

**Fix.** The plant's rollback needs `--without-fallback` then. A suspension spares a line's last version that is neither held nor for a former product. A hold that the plant raises later does not undo it, or the suspended version would return unmarked.

**Test.** `TestAPlantsRollbackOfAHeldVersionsBaselineMustBeMeant` and `TestASuspensionLeavesALineAVersionThatIsNotHeld` failed before. The tester's script passes in both forms.

**Cost.** Without a majority, only the plant can take such a baseline out of service.
