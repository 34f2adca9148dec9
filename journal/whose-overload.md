# Whose overload it is

**Problem.** The gate cancelled an equal version on an overloaded one-slot node, and passed a slower one on two-slot nodes. Both judged by who was late at a node. But stations take a refused part to the next node, so a slow candidate raises every node's rate until the old version would be late too.

| Option | Outcome |
|---|---|
| Excuse a part if the node's rate would overload the old version | Built and undone: a version that was a quarter slower excused itself, and the gate saw 0.03% where 13% went unjudged |
| The same, with the line's rate over all serving nodes | Not built. A node knows neither figure, and cannot tell a retry from a first try |
| Send each version's time to the gate | Not built. It changes records and reports, and the gate would still not know which parts an overload cost |
| Compare what a part costs each version, on the node | Chosen |

The two cases have different margins, so that noise leaves each as it was before. With one slot the times are minutes apart, and a candidate is excused only within 5%. With two they are taken on the same parts, and it loses its excuse only beyond 10%. So on two slots, a candidate that is 5 to 10% slower can still hide on a line that was over 90% busy.

The gate scales the old version's late parts up from those that it was asked about. On a one-slot line that would have let a few excused parts cover all others, so there it takes the count as it is.

Two nodes at 36 parts a second, with simulated models and the old one at 50 ms, one run each:

| Candidate | Slots | Before | Now |
|---|---|---|---|
| 63 ms | Two | Still serving after 80 s, 14% unjudged, and the gate counted 0.00% | Cancelled, 43.9% against 0% |
| 63 ms | One | Not run again | Cancelled, 22.3% against 0% |
| 50 ms | Two | Not run again | Promoted |
| 50 ms | One | Not run again | Passed on lateness, 0.03% |

We did not measure how steady the times of real models are under overload.

## Still open

Each has a test of the node's rules that is expected to fail. Each test stopped showing its bug with the change in the last column, which we tried on nothing else and did not keep. The risks are from reading.

| Bug | Test | The change, and its risk |
|---|---|---|
| A candidate that is up to a tenth slower hides on two slots | `TestACandidateThatIsALittleSlowerAnswersForTheOverloadThatItCauses` | A margin of 5%. That only narrows the gap, and noise may then blame an equal version |
| A one-slot node that has not timed the old version blames an equal candidate | `TestAOneSlotNodeThatNeverTimedTheIncumbentDoesNotBlameAnEqualCandidate` | Excuse it. A slow candidate would then pass |
| A two-slot node reports a sound candidate as failed while its peer restarts | `TestAMatesRestartFailsNoSoundCandidateOnATwoSlotNode` | Wait until the peers serve, as with one slot. Parts would go unjudged that the fallback now saves |

A model then showed the first on real processes: two two-slot nodes, simulated models, the old one at 50 ms, and two minutes a run. The old version alone had left no part unjudged in the 15 s before, and every candidate was still serving at the end.

| Parts a second | Candidate | Unjudged |
|---|---|---|
| 37.6 | 50 ms | 0% |
| 37.6 | 54 ms | 6.9%, and 6.6% in a second run |
| 38.6 | 53 ms | 7.9% |
| 38.6 | 54 ms | 11.0% |

We read the gate's evidence only in that second run. It said that 0.00% more parts were late or failed, "proven below 1.00%".

The third also showed on real processes, with no part marked or unjudged. The second was not run on them.
