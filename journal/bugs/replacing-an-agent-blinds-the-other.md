# While one agent was replaced, the other stopped counting and watching

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** A candidate that passed everything served for over a minute, against seconds with the new agent left down.

**Cause.** The sound agent pulled the new one's log, which only repeated its own, and called itself behind for as long as more pages followed.

**Fix.** A page makes an agent behind only if it has something new. In its first pull after a start an agent is behind on any backlog, since corrections may still be to come, unless the sender says that it began on an empty disk and is still copying.

**Test.** `TestTheSoundAgentCountsOnWhileTheOtherIsReplaced`, which failed before.

**Tried or weighed.** Our first version kept "first pull" in the puller. The test pulls with one of its own, and failed; the fact belongs to the ledger's run.
