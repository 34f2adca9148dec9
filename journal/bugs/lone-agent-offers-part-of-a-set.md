# An agent that was alone offered part of a set, or none, as the whole

**Found by.** A model that tested the plants' data and the gate, and a model that checked a record of clients' requests against the promises.

**How it showed.** With the other agent down, one on an old disk, without its images or with a bad byte in its catalog let a blind version serve.

**Cause.** A marker file said that the disk had once been whole, and an old copy has that file too. A silent peer was taken to have nothing more. Two agents that lacked as many images, but different ones, both went ahead.

**Fix.** The marker is gone. After every start an agent gives no set until it has heard the other, nor while it lacks an image that it has not yet asked that one for. After 30 s it reports `references_copying`. A list from such an agent says that it may be partial.

**Test.** `TestNoDiskGivesASetUntilTheOtherAgentIsHeard`, `TestAgentsThatLackDifferentImagesWaitForEachOthers`, `TestAnAgentThatMayLackReferencesHoldsTheLineAndSaysWhy`.

**Cost.** An agent that restarts while the other is dead holds its plant's rollouts until that one is back or replaced. Rollbacks are not held.

**What was tried or weighed, and dropped.** I first called a library whole when the other lacked no fewer images. An agent with a low disk would then have been copying for ever, so collected images that have no room are left out of that.

The first version also waited for a dead agent's collected images. An agent that dies under load often takes its last few along, so one death would have held every later rollout. I found that by reading, and `TestCollectedImagesThatWentDownWithTheOtherAgentHoldNothing` showed it. A library that has been whole now goes on without those.

On processes, HQ then called a person with the wrong advice, to waive the wave, and did not name the other agent. A required line whose scoring stands still now gives its own cause: `scoring_stands_still.txtar`.
