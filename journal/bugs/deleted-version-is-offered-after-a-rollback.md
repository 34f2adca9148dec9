# A rollback offered a line a version whose files were deleted

**Found by.** `TestRandomCommands`, now and then. A model that checked that test showed it on real processes, and in release 4.

**How it showed.** A line missed one version and took the next. The first was deleted and the next rolled back, and the plan named the deleted one.

**Cause.** HQ protected only a line's target and the releases that it had taken.

**Fix.** `model delete` also refuses a missed release among those.

**Test.** `TestAVersionThatARollbackWouldOfferIsNotDeleted`.

**Cost.** Such a version must be rolled back before it is deleted. HQ's own clean-up still deletes one that has five retired versions after it.
