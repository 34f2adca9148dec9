# A version was withdrawn for a loss that its file allowed

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** With `max_recall_drop: 0.1`, a version that lost 3% was promoted, and then withdrawn for ever.

**Cause.** The limits for acting were constants.

**Fix.** They rise by as much as the file raises `max_recall_drop` above its default. That amount travels with the release to the plants' watches, HQ's and the
references.

**Test.** `TestAWatchToleratesTheLossThatTheFileAllows`, which was seen to fail with the fix taken out, and `TestHQsWatchToleratesTheLossThatTheFileAllows`.

**Cost.** The watch is that much weaker for as long as the version serves. Under the default, a proven loss between 0.5% and 2% still withdraws.

**Versions from release 2.** Their releases have no allowed loss, so the watch still held them to the default. This was a model's lead from reading. HQ does
have the file of each version's latest rollout, so plans and HQ's watch now take it from there. A merge compared releases exactly, and would then have
taken the plant's copy for news and undone a later promotion, so it ignores that field. `TestAVersionThatRelease2PromotedKeepsTheLossThatItsFileAllowed` failed
first for both. I did not show it on processes. A line that got the version from an earlier rollout than its latest keeps the default, since that file is gone.
