# Tests on starved cores

A test that fails once in a thousand runs on an idle machine fails often on a starved one. So we ran `tools/test` on two cores, and `.ci/run` at a load of over 100, and took each failure for a bug until we had its cause.
The disk was shared with other work in both runs. On two cores the packages took 14 minutes, and the end-to-end tests 70.

| Failure | Cause | Whose | Change |
|---|---|---|---|
| A trace named no gap after a crash | A handler of the "crashed" node outlived it, and shipped its closing block | The rig's | A stopped machine's client sends nothing |
| The sound agent gave no counts while the other was replaced | Any failure to store a pulled page, also a mere wait for the ledger's turn, counted as lacking its contents | The product's | Only a page that had news does |
| A lagging line marked a part during an upgrade | Its late offer ran in shadow, as it should. On an idle machine the test ended first | The test's | It allows exactly the shadow's marks |
| A browser's navigation was aborted | The page reloaded itself, since its session had just been revoked, or its cookies cleared. The first fix covered only the revocation, and the test failed again | The test's | It leaves the page first |
| A short chaos run counted no node as rolled back | It counted nodes that served until a second before the commit. A stop order had taken all of them off the version an election earlier | The checker's | It counts from the request |
| A lab's pause of a node timed out | The signal goes to the node's whole group. It stopped a child between fork and exec, and the thread that waits for that exec could then never stop. A process that only starts programs showed it at once | The lab's | A pause without effect is lifted and repeated |
| A saved folder had five references, not three | The traffic's catches had joined it | The test's | That plant collects none |
| An HQ in a package's test lost its connections | Sixteen such tests on two cores | The script's | About one test a core |
| Chaos did not converge, a gate ran out of time, and a prefetch kept pace with the canary plant | Twenty processes under the race detector on two cores. A download of a small model took 78 s. For the prefetch this is a guess | The script's | Under eight cores, labs run without the detector |

## How the first three were found

**The missing gap** looked like a trace that is wrongly whole. We first blamed a slow disk: the failed run took 1.15 s, and a stopping node waits 1 s for its writer. But a passing run takes as long,
and delaying each sync by 20 ms to 1.2 s showed nothing. Nor did 240 runs on six cores. Fourteen copies at once on two cores failed twice in 100 s.
We had thought of the surviving handler, and dismissed it as needing two stalls in a row. A line that logged each call of a stopped machine then came just before the next failure.

**The missing counts** we did not reproduce by chance. Reading left one way for a settled agent to fall behind, and a test that holds the ledger's turn during a pull fails in the same way.

**The marked part** came at once with a pause of 20 s after HQ's upgrade. Only some parts were marked, where a line that had not taken its version would mark all.
