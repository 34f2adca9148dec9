# A rollback offered a line a version whose files were deleted

**Found by.** `TestRandomCommands`, now and then. A model that checked that test showed it on real processes, and in release 4.

**How it showed.** A line missed one version and took the next. The first was deleted and the next rolled back, and the plan named the deleted one.

**Cause.** HQ protected only a line's target and the releases that it had taken.

**Fix.** `State.InUse` also has a line's three newest missed releases, for `model delete` and HQ's own clean-up alike. `TestRandomCommands` then found one that a way back had left below the only good version, which counts too.

**Test.** `TestAVersionThatARollbackWouldOfferIsNotDeleted`, `TestAMissedVersionIsKeptAfterAWayBack` and `TestHQsCleanUpKeepsAVersionThatARollbackWouldOffer`.

**Cost.** Such a version must be rolled back before it is deleted. To keep all missed ones would let one dead line fill HQ's disks. So three rollbacks in a row can reach files that must be published again. The line keeps its own version meanwhile.
