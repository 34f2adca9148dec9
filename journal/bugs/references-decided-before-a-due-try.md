# A line's references were decided without images that were due for another try

**Found by.** A model that read the fix of [a passing fault](passing-fault-ends-scoring.md), and wrote a test for it. I (a model) found the rest by reading. All of it was shown in Go tests, not on processes.

**How it showed.** An image had crashed the incumbent. In the next rollout the agent handed it out again, but the line passed before that try, with the image left out. The same held for images that a model could not read, up to a tenth of a set.

**Cause.** The tasks asked whether an answer still stands, and the counts took it as it was saved.

**Fix.** One function, `answers.standing`, says what stands, and both go by it: an image is left exactly if some version is to be given it. Waiting made two more faults matter, both on one-slot nodes.

- A failure was due whenever its node did not have that version loaded. A node that left to score the candidate thus made the incumbent's failures due again. It now takes a restart or a silence of the node, as for a crash.
- A candidate's failures were due only while a node had it loaded, and no one-slot node loads a version in doubt that has nothing to score. So such a doubt outlasted the rollout. They are now due in any case.

The incumbent's answers stand once only the candidate is loaded. Otherwise a restart late in a wave would hold a one-slot line for a version that it never loads again.

**Test.** `TestALineWaitsForTheNextTryOfAnImageThatCrashedAModel`, `TestALineOfOneSlotNodesGetsThroughItsTriesAgain` and `TestALineWaitsForEveryTryThatIsDueAndForNoOther` failed first. The last goes through 1,250 pairs of pasts, since
each earlier change here made a deadlock or an endless task. `TestALineOfOneSlotNodesScoresPastImagesThatItsVersionCannotRead` runs on processes, and passed before the fix too.

**Cost.** A line with an image that no model can read goes back to `scoring` after a restart of the node that failed on it, until one more try. That needs a free mate and a gap between parts, and the line says so if it finds neither.
