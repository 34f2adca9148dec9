# A publish that was repeated with its key was refused as another request

**Found by.** The lead, a model, reading for more of the mistake behind [the repeated start](repeated-start-is-refused.md). It was not shown on separate processes.

**How it showed.** `PUT /v1/models/v2` got 200. Repeated with the same key while no replica held the files, it got 400, "used for another request". The same can follow an upgrade, whose replicas find more needs in the same files.

**Cause.** A retry is known by the hash of its command, and the command has the model's needs, as the replicas read them from the files at that moment.

**Fix.** A request whose key is in the history gets the needs that were recorded.

**Test.** `TestARepeatedPublishGetsItsFirstAnswerWhateverTheReplicasHoldNow`, which failed first.

**Cost.** None.

**What was tried or weighed, and dropped.** Leaving the needs out of the hash is the plainer rule. But the history has release 2's hashes, so every publish that is repeated across the upgrade would then be refused.
