# A node kept an ended candidate, because that was an earlier good version too

**Found by** [chaos](../chaos.md#the-same-two-seeds-later), in one of eight runs of seed 3, and in two other forms by a model that tested the core on real processes.

**How it showed.** A line on v2 was being sent back to v1.
- Chaos: "p01/l02/n1 left the good v10 for the older v9, without cause". The record was lost.
- The rollout was cancelled, and the link went down soon after. Nodes served v1, unmarked, for as long as the plant was cut off.
- The tripwire went off. One-slot nodes went on with v1, unmarked and shown as current, also past `health_max_age`.

**Cause.** A node asked whether its version is the line's live candidate, and otherwise whether it is good. v1 was good, in its earlier place. So the node took the end of the trial for nothing
to act on, and its return to v2 for a move forward, which needs HQ. Three earlier fixes had each closed one way into this.

**Fix.** A node saves which version it left for such a candidate. Until the promotion, the earlier place counts for nothing, and the candidate ends like any other: the node marks its verdicts,
keeps the old epoch, and goes back to what it left without anybody's word. If that is gone, it stays on the version as a good one.

The saved fact also replaces a guess. A node that ran the candidate already, because it lagged, went to an even older version when the candidate expired. It now stays.

**Tests.** `TestADisagreementAlarmTakesAOneSlotNodeOffACandidateThatIsAnEarlierGoodVersion`, `TestACancelledWayBackEndsLikeAnyCandidateAndNeedsNoWordFromHQ` and
`TestANodeThatRanItsCandidateAlreadyKeepsItWhenTheRolloutEnds` failed first.

**Cost.** After such a cancellation, one-slot nodes mark their verdicts until they have had their turn. A node that took the candidate under release 2 lacks the fact, and ends it as that release did.

## Finding what chaos had seen

We had guessed that the rollout was cancelled while the node loaded v9, found [a bug that fits](cancelled-send-back-keeps-serving.md), and mended that. Later runs passed, as most earlier ones had.

So we aimed at it. A throwaway build of chaos had no faults and one operator. That promoted v2 and v3, and then for 150 s kept starting v2 and cancelling it 0.2 to 0.9 s later.
Its nodes printed whether they took v2 as the candidate or as a fallback. One run each, on a busy machine, with the same check:

| Build | Tries | Starts of v2 as the candidate | As a fallback, which is the guessed bug | Breaches | Of those, on a fallback |
|---|---|---|---|---|---|
| Without the earlier fix | 71 | 646 | 137 | 40 | 1 |
| With it | 72 | 662 | 0 | 38 | 0 |
| With this fix too | 72 | 656 | 0 | 0 | 0 |

All 78 breaches were on one-slot nodes. Such a node refuses parts while it swaps, and stations then avoid it for 0.2 s. It rightly starts v2, the cancellation arrives, and its first verdict
has v2 with that epoch. We infer that the lost run had this cause: its message, its kind of node and its seed's operators fit, and no fault is needed.

**What we got wrong.** After the second row we blamed the check, since v2 was good and the node had started it rightly, and made it accept such a history. The tester's finds then showed what the same state
costs once the link is down. The check was right, and is as it was.
