# A rollback's confirmation promised swaps that could not happen

**Found by.** A tester of the clients and pages, a model that had written none of the code, in a browser.

**How it showed.** With a named version, the page said "Every line will serve v2", and left out a line whose only running node has one slot and would refuse. And a line on which v2 had failed to load
"will fall back to v2", in green. After that rollback and a restart, the line had no serving node.

**Cause.** The forecast had only the plan from before the rollback, where the first line had no version to swap to, so it never asked whether the line could swap. And it counted the plan's good
versions, whatever the nodes reported of them, and also those that the line had passed over.

**Fix.** It gets the plan from after the rollback too, and each line's row of the account. A line whose remaining versions have all failed there, or been passed over, is listed apart, as an alarm.
A version that was passed over no longer hides that a line loses its last fallback.

**Test.** `TestControlRoomForeseesARefusedSwapToANamedVersion` and `TestControlRoomPromisesNoFallbackThatHasFailedOnTheLine`, in a browser. The first failed first, and so did the tester's script for the second.
`TestAVersionThatALineHasPassedOverIsNoFallbackToCountOn` was written with the fix.

**Cost.** None. No rollback is refused for this, since the version may load at the next try. `kestrel plant rollback` has no forecast, and its answer does not name such a line.

**A lead of the same tester** was true too: while HQ had suspended v2, a plant's page for v1 promised that fallback, since a suspension does not count against a line's last version. It is an alarm now
(`TestASuspendedVersionIsNoFallbackToCountOn`, which failed first).
