# `TestRandomCommands` could fail on sound plans

**Found by.** A model that suspected it from reading. 20,000 sequences had passed.

**How it showed.** Two fixed sequences of the test's own commands failed its check that no plan names a deleted version. With more rollouts in the mix, its check of a line's order failed after 571 sequences. With its own mix, its check that only a lift ends an alarm failed on the seed 4943954546175323010.

**Cause.** The first two checks asked more than a plan promises. It lists old releases whose files HQ may delete, so that they can be traced. It also keeps what only its plant has rolled back, so a late offer can lie below that. The third let only an opening replace an alarm with its later round, although after a restore a plant can report that round too, and the line stays held.

**Fix.** A line may have a deleted version only if its plant had rolled that back, or it lay below three taken or three missed releases. The plan must list it as deleted. A late offer may lie only below releases that its plant has rolled back. A plant's report or plan may bring the later round, which must stand on the same files.

**Test.** The test itself. With that mix, and without `nextOffers` in `State.InUse`, the old check and the new one both fail after three sequences. The mix also found [a real bug](diverged-plan-changes-plans-within-an-epoch.md).

**Cost.** None.
