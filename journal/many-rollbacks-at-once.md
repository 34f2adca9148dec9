# 250 rollbacks at once

**The problem.** With HQ on three cores, nearly all of 250 commands failed, and the version that was serving took over 9 s to stop. [An earlier fix](bugs/hundred-rollbacks-stop-lines.md) had helped only where the versions had different model names.

Each row adds one change. They are three runs each of `kestrel lab bench storm`, in turn with release 5, on a quiet machine of 32 cores.

| Build | Last bad verdict, ms | Commands that fail | All have ended, s | HQ's CPU, s | On the links, MB |
|---|---|---|---|---|---|
| Release 5 | 9,190–10,078 | 244–249 | 15.4–15.9 | 41–44 | 5.9–7.4 |
| Weigh only orders that could take a fallback, and search no list for each of its members | 418–530 | 191–198 | 13.2–15.5 | 40–48 | 97–128 |
| Commit standing orders together | 325–365 | 0 | 1.5–1.7 | 3.9–4.5 | 8.3–10.7 |
| Send an order whole once, and before plans | 336–398 | 0 | 1.4–1.5 | 3.7–4.0 | 4.8–5.2 |

The second row also has all of release 6's other changes up to then.

**Weighing.** Only the withdrawal of files that have been good can change whether a rollback leaves a line nothing, apart from diverged plants and unknown versions. `TestLeavingOutOrdersChangesNoReplicasAnswer` compares that with
the old rule, and agreed in 150,000 answers on random states. It ended the stall and not the failures: orders were issued sooner, so more of them stood, and every message carried them all.

**Committing together** ended the failures. We first meant to make one set of all standing orders, in one epoch. But the history, the report and the webhooks find a rollback's author by its epoch, and orders must be able to fail singly.
A batch is therefore the same changes as in turn, each with its epoch, joined in one entry of the log. It uses the notes that release 5 already applies. `TestABatchLeavesTheStateOfItsChangesInTurn` compares the two.
Our first batch filtered the replica's own list of orders in place, and lost some. The test with six orders caught that.

**By id.** We expected this to be the main gain. Once orders stand only briefly, it halves the bytes and changes no time. It should matter more without a majority, where they stand for long, which we did not measure.
Followers still report their orders whole to the other replicas, four times a second.

## The target that is missed

The serving version should stop in 0.2 s, and takes 0.34 to 0.40. With the leader killed just before, it takes 0.22 to 0.34. Its command starts last, among 249 other processes, and HQ's three cores then have 750 handshakes to make.
We guess that it waits behind those, but took no profile. Each standing order for a version that has been good is still decided again for each request of that name, and the benchmark has no such orders.
