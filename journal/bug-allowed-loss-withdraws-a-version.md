# A version was withdrawn for a loss that its file allowed

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** With `max_recall_drop: 0.1`, a version that lost 3% was promoted, and then withdrawn for ever.

**Cause.** The limits for acting were constants.

**Fix.** They rise by as much as the file raises `max_recall_drop` above its default. That amount travels with the release to the plants' watches, HQ's and the
references.

**Test.** `TestAWatchToleratesTheLossThatTheFileAllows`, which was seen to fail with the fix taken out, and `TestHQsWatchToleratesTheLossThatTheFileAllows`.

**Cost.** The watch is that much weaker for as long as the version serves. Under the default, a proven loss between 0.5% and 2% still withdraws.
