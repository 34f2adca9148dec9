# `plant find` exited 0 with an outdated label while the other agent was off

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** An agent on an older disk showed "good" for a part that had been corrected to defective.

**Cause.** Only an agent that began on an empty disk called its labels partial. Damaged labels were skipped too.

**Fix.** `Ledger.MayLack` says whether any unrevoked agent is unheard, or damage awaits its repair. Labels, the feed, `plant tune` and backups ask it before and after they read.

**Test.** `TestLabelsArePartialWhileTheOtherAgentIsSilentAndNotRevoked` and `TestEveryAnswerIsWholeOrSaysSoUnderRandomFaults` fail with the fix taken out. The tester's script and its control pass.

**Cost.** `find` and `tune` exit 3 while an agent is down. `GET /v1/labels` still answers 200 then, with `"partial": true`.
