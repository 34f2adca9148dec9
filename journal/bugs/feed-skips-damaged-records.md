# `plant records` skipped damaged records and exited 0

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** After one flipped bit it gave 0 of 200 records.

**Cause.** The log's reader dropped damaged entries, and the feed asked only whether the other agent was heard.

**Fix.** A page is partial if damage awaits its repair after the read. It also says `damaged`, since the other agent may have lost the same records.

**Test.** `TestAFeedThatMeetsDamageSaysSo` and `TestEveryAnswerIsWholeOrSaysSoUnderRandomFaults` fail with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the feed. The command exits 3, and the repaired records come after its cursor.
