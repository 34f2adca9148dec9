# Whose overload it is

**Problem.** The gate cancelled an equal version on an overloaded one-slot node, and passed a slower one on two-slot nodes. Both judged by who was late at a node. But stations take a refused part to the next node, so a slow candidate raises every node's rate until the old version would be late too.

| Option | Outcome |
|---|---|
| Excuse a part if the node's rate would overload the old version | Built and undone: a version that was a quarter slower excused itself, and the gate saw 0.03% where 13% went unjudged |
| The same, with the line's rate over all serving nodes | Not built. A node knows neither figure, and cannot tell a retry from a first try |
| Send each version's time to the gate | Not built. It changes records and reports, and the gate would still not know which parts an overload cost |
| Compare what a part costs each version, on the node | Chosen |

The two cases have different margins, so that noise leaves each as it was before. With one slot the times are minutes apart, and a candidate is excused only within 5%. With two they are taken on the same parts, and it loses its excuse only beyond 10%.

The gate scales the old version's late parts up from those that it was asked about. On a one-slot line that would have let a few excused parts cover all others, so there it takes the count as it is.

Two nodes at 36 parts a second, with simulated models and the old one at 50 ms, one run each:

| Candidate | Slots | Before | Now |
|---|---|---|---|
| 63 ms | Two | Still serving after 80 s, 14% unjudged, and the gate counted 0.00% | Cancelled, 43.9% against 0% |
| 63 ms | One | Not run again | Cancelled, 22.3% against 0% |
| 50 ms | Two | Not run again | Promoted |
| 50 ms | One | Not run again | Passed on lateness, 0.03% |

We did not measure how steady the times of real models are under overload.

## Within the margins

A margin alone let a candidate that was up to a tenth slower hide on a line that was over 90% busy.

| Option | Outcome |
|---|---|
| A margin of 5% | Tried on one test. It only narrows the gap, and noise then blames an equal version for a whole overload |
| Have peers compare part ids, to tell retries from first tries | Not built. Ids repeat between cameras, and stations also ask twice to save time |
| Charge the candidate as many parts as the old version would have judged more | Chosen |

An overloaded model works without a pause, so in each second the old version would have judged 1/old - 1/new more parts. That needs no rate. The node adds this up, less 1% for drift, and charges one late part for each whole one. Noise cancels out, since the sum also falls. The other late parts count against neither version. Counted against both, they were scaled up in the old version's favour while second opinions paused, and hid the rest.

Two nodes with simulated models and the old one at 50 ms, on a busy machine, one run of 75 to 100 s each:

| Slots | Station | Parts a second | Candidate | Unjudged | The gate, before | The gate now |
|---|---|---|---|---|---|---|
| Two | Asks in turn | 37.6 | 54 ms | 5% | 0.00%, passed | 7.8%, cancelled |
| Two | Asks in turn | 38.6 | 53 ms | 7% | 0.00%, passed | 6.4%, cancelled |
| Two | Asks in turn | 38.6 | 50 ms | 0% | 0.00%, passed | The same |
| Two | Go client | 37.6 | 54 ms | 3% | 3.6%, cancelled | 4.2%, cancelled |
| Two | Go client | 38.6 | 52 ms | 2% | Not run | 1.7%, not passed |
| One | Go client | 38.6 | 52 ms | 2% | Not run | 1.6%, not passed |
| Two | Go client | 44 | 50 ms | 10% | 0.00%, passed | The same |

## A missing peer

A node asks whether the candidate would have time on a whole line. All the parts that reach it, divided by the line's nodes, are the least that its share can be.

- If the candidate has no time even for that, it has failed, whoever is missing.
- Otherwise a two-slot node falls back at once, and then asks its peers. If all have served for 5 s, the candidate has failed. If not, the node [waits for them](bugs/a-peers-restart-fails-a-sound-candidate.md).
- A one-slot node stays on it while a peer is missing. If it has [no time of the old version](bugs/untimed-node-blames-an-equal-candidate.md) either, it charges nothing.

## What stays impossible

- **The first second or two of a slow candidate.** Four heavy frames or a stutter of the machine look the same until they end. To act sooner [ended sound candidates](bugs/a-slow-candidate-leaves-parts-unjudged.md).
- **The loads of a one-slot node.** It has room for one model, and may leave only in its turn. Nothing runs beside the candidate to show a slow machine, hence the 3 s.
- **A node on which the old version never judged.** A standby or a new node with one slot cannot know whether that would have time. A warm-up's time does not say, since it is not taken on the line's frames, and a peer's is of another machine. So the node does not swap back on a guess. It charges the candidate, since a false cancellation is the safer error.
- **A difference of under 2%.** We allow 1% for drift, and the gate allows 1% by default. The first figure is a guess. Equal models whose times drift further can be cancelled, but only in an overload.
