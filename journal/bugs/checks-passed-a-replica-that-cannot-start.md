# `hq verify` and `doctor` passed a folder with which no replica starts

**Found by.** Two testers of the operator's tools, models that had written none of the code, on real processes.

**How it showed.** Both exited 0 with a bad bit in `replicas.json`. The doctor also passed a damaged `first-token.json`, and too short a list of replicas.

**Cause.** Each had its own list of files to read.

**Fix.** The start and both checks call `loadFolder`.

**Test.** `TestVerifyReadsTheNumberOfReplicas` and `TestTheDoctorFindsWhatKeepsAReplicaFromStarting`.

**Cost.** None.
