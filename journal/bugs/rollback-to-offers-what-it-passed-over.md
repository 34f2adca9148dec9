# After `rollback --to`, a line moved to a version that the command had passed over

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line stood still during v2's rollout, and later took v3. `rollback v3 --to v1` said that every line would serve v1. Four seconds later that line took v2, unmarked.

**Cause.** The command left a line alone if the newest release that it had taken was the chosen one. Releases above that, which it had missed or which waited for its labels, stayed on offer.

**Fix.** A line is left alone only if its target has the chosen files too, or is newer than the version that is rolled back. Our first fix spared held targets. It passed our test and failed the finder's script, where v2 waited under a hold that the line's next labels lifted. A second model then showed the same on a line that had v3 only in shadow, which the command spared first. Such a line is now moved too, if it already serves the chosen files.

**Test.** `TestRollbackToOffersNoVersionThatItPassesOver` failed before. `TestRollbackToKeepsTheOfferOfANewerVersion` guards the exception.

**What is left.** If a plain rollback has ended the rollout first, `--to` moves none of its lines. The answer then says that such a line will serve v1, and it takes v2. A third model showed that, and no fix was tried. `TestRollbackToAfterAPlainOneSaysThatALineWillTakeItsMissedVersion` is expected to fail.

**Cost.** Like the other lines, such a line then has the chosen version without a comparison, and status lists it as unwatched.

**Since release 6.** This is fixed, and its test passes: see [one standing for each line](../one-standing.md).
