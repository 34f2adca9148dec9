# A line that changes product before its wave

**The problem.** Which lines run a model name was fixed when its rollout started. A line that changed product before its wave held that wave until a person excused it. It was seen in a lab with hundreds of names, and then in `TestALineThatChangesProductBeforeItsWaveDoesNotBlockIt`.

| Option | Why, or why not |
|---|---|
| Look again at each advance | A name counts as running for `health_max_age` after its last part, and a wave takes about as long. Most changes would be missed |
| Excuse the line by itself | An excused line still gets the candidate when it returns, and its plant's other lines could pass with no evidence from there |
| **Park a required line when it holds the current wave back** | Chosen. It is then like a line that was not running at the start: no offer now, and its own labels after the promotion |

Only the last was built. Missing data must never pass a wave, so parking rests on a fact that the line has reported: every node freshly says that it is not asked for the name, and one runs another.
Silence, a break and a night off still hold the wave. So does a line that has judged parts in the wave, or on which the version is suspected, since parking would take its evidence out of the gate.

A begun wave could only lose nodes, so a plant whose three required lines had all changed product would have served on no evidence of its own. The wave now requires that plant's next busiest line.
The first wave, and the first that serves, always keep a line. `TestParkedLinesLeaveNoWaveWithoutEvidence` checks both over random orders.

**Cost.** If the old name stays loaded, the wave still waits up to `health_max_age` after its last part. A line that returns to the product during the rollout stays out of it.

## What a tester found

A model that had written none of this changed the product of one line, and of a whole plant, before their wave, on real processes, and killed HQ's leader. The lines were parked, and judged with the old version when they returned. The rollback reached every node.
A wave whose only line is parked has no other to require, so it goes by the earlier waves' labels.
