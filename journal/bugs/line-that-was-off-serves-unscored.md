# A line that missed a rollout served the version unscored

**Found by.** A model that tested the plants' data and the gate, and a model that checked a record of clients' requests against the promises.

**How it showed.** A line that was off, or in a plant that was cut off, came back after the promotion and served a version that misses all of its master defects.

**Cause.** Only candidates were scored, and by then the version was good.

**Fix.** A line now has a trial for each good version that is newer than the one that its nodes last served, beside its candidate's. The agent had gone by what has loaded, which scoring itself changes. A loss withdraws the version only where the line runs the one just before. Otherwise nodes pass it over, so that a later version can still come, and say `worse_on_references`. Fallbacks, boots and `rollback --to` are never held.

**Test.** `TestALineScoresAGoodVersionThatItMissed`, `TestAVersionProvenWorseHoldsUpNeitherTheNextOneNorARollback`, and `TestALineThatWasOffScoresThePromotedVersionBeforeItServesIt` on processes.

**Cost.** The line lags by its scoring time. A doubt did not hold it at first: see [that bug](line-that-was-off-serves-despite-a-doubt.md). A node on an empty disk started on the newest good version, and its line then counted as serving that, until [a later fix](rollback-to-a-version-that-was-passed-over.md). Going by the oldest version that a node serves would keep the mates back, but would also hold every node that returns from repair until it had scored a whole set.

**What was tried or weighed, and dropped.** Holding alone was not enough: a node takes the newest good version before any candidate, so one bad release would have kept the line from all later ones.

**Second look: a node that is off chose the incumbent.** A model that tested this fix found that it had caused a new bug. The agent took the newest good version that any node had last served, and looked at what had loaded only if there was none. Once the live nodes served the candidate, the last words of a node that was switched off two versions ago decided. The candidate was then compared with that old version: it was withdrawn everywhere if the old one was the stronger, and the rollout stood still if the old one had images left to score. Now each node stands for one version, the good one that it serves or else the newest that works on it, and the line runs the newest of those. Dropping silent nodes would not have done, since a live node can lag too. `TestACandidateIsComparedWithTheVersionThatItsLineLeft` failed before the change, and the tester's two scripts pass.

**Second look: a fallback to a version proven worse.** The same tester had a line pass over two bad versions, take a sound candidate, and fall back when that was cancelled or the link was cut. One-slot nodes went to the newest bad version, because loading it to score it had made it one that works. For the same reason the agent took it for the candidate's incumbent. A node now saves, with the version that it moves to, the good ones that its references held at that moment. It falls back to those last, keeps the other fallback on disk, and tells its agents. `TestANodeFallsBackPastAVersionThatItsReferencesHeld` failed before the change, and the tester's script passes in both forms. Asking the agent at the time of the fallback was dropped, since a fallback must work with no agent. The cost is a field in the node's memory and statement; without it a node behaves as before. A node that has no other version on disk still takes the bad one rather than stop. From reading, a `rollback --to` that names a passed-over version which is then the newest good one changes no plan, so the line stays on its older version and says so.

**Third look: a rollback to a version that was passed over.** A model that tested the last fix found it incomplete. A line passed over a blind v2 and took v3 and v4, which were then rolled back in turn. Both nodes ended on v2 and passed defects, and status showed them as current. A new disk in one node and a single rollback did the same. From reading, only the choice among versions on disk looks at what was passed over: once v1 has left the disk, `Fallback` and `LastKnownGood` take the newest in the plant. The list is also only on each node's own disk. [That is mended](rollback-to-a-version-that-was-passed-over.md).
