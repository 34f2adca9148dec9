# The gate's leads, and its bugs that stay open

Testers, all models, left leads that they had no time for. A model went through them. Unless it says otherwise, it used tests of the rules, and no real processes.

## Shown and fixed

- [A waiver cleared a later doubt](bugs/waiver-clears-a-later-doubt.md).
- [A late line could take a version whose rollback HQ had lost](bugs/late-line-takes-a-lost-rollback.md).
- [A late line's alarm held a better version for good](bugs/lift-does-not-answer-a-late-line.md). The first alarm is right: without labels, nothing tells more catches from more false rejects.
- [The control of the script on the leader's clock](bugs/label-under-way-ends-a-wait.md) failed for a fault of the gate.
- [`quality` lost a comparison](bugs/quality-loses-a-comparison.md), [`--to` revived a threshold](bugs/rollback-to-revives-a-threshold.md), and [a proven loss was called a doubt](bugs/proven-loss-is-called-a-doubt.md).

## True, and no wrong answer

| Lead | What happens |
|---|---|
| A later wave needs a second window if labels come late | The line may neither serve without its labels nor change outside its window. Status names the next window, and the rollout ends in it. A shadow wave before it avoids the wait. `TestALineWhoseLabelsMissItsWindowServesInTheNext` |
| An emergency leaves unlabelled lines behind | Only lines that it does not require. An emergency passes over no gate, and the rollout lists them. The same command reaches them once their labels have come. `TestAnEmergencyNamesTheLineThatHadNoLabelsAndASecondReachesIt` |
| An excused plant's suspicion holds the wave | By reading. Labels against a version count on any line, and the wave advises `skip`. Its plant's hold no longer does |
| `rollout report` refuses a rollout that has not passed, and lists earlier rollouts' events and figures | By reading. The refusal says why. The waves' evidence and waivers are the latest rollout's. The dated events and the figures are the version's, as in `history` and `quality`, and the manual now says so |
| `rollout list -o json` says wave 1 before that has begun | By reading. The first wave's own state says that it is ahead. Programs may index the waves by the number, so it stays |

## Mended by earlier fixes

| Lead | Test |
|---|---|
| Excusing a shadow's only node, or giving it one slot | `TestAnotherNodeTakesOverTheShadowOfOneThatCannotRunIt` |
| A held or missed release without a comparison excuses the next | `TestAnUncomparedReleaseExcusesNoLossOfTheNext` |
| A file is refused again for a required line that has the version | `TestAFileRunsAgainForItsSkippedLines` |
| The rollback of a held version's baseline leaves its rollout running | `TestRollingBackTheBaselineOfAHeldVersionDoesNotPutThatInService` |

## Still open

**Two seconds of marks when a rollout starts.** I let a node stay on the late offer that it had begun, under its lease, until HQ recorded that. Its own test passed. But `TestReleases` broke in 3 of 40 schedules:
the node stamped, unmarked, a version that its epoch neither offers nor calls good. That is the first promise of the system, so I took it back. Only the plan can keep the offer. HQ would have to withhold its word, and hear every such line,
before each wave begins. That is untried. The marks are on the safe side.

**A product that runs only outside its window.** By argument, no fix keeps the promise of windows. While the window is open the product has no slot, so no node can begin its candidate. While it runs, a start would need a lease outside the window,
and the line's first verdicts with the version would come just when the plant has ruled that out. Only a person can choose between the two, and the rollout asks.

**Second verdicts.** A record has no sign of its camera or frame. So a minute in which a fifth of the parts have two verdicts is the same as one in which a second camera's records are late. To count its labels early
[withdrew a good model](bugs/missing-views-withdraw-a-good-model.md). On paper I tried closing a minute once all nodes are nearly up to date, which leaves seconds in which that can happen again.
An exact fix keeps each label back until all nodes have reported past its arrival. It is untried, and would gain up to a minute, only where labels come within a minute of their parts.

**Agents that are apart.** I let no total of a joined hour leave while the other agent was unheard. The bug's test passed, and `TestEachTotalAfterALostRecordAddsABatchOfLaterParts` failed: 30 of 70 labels left.
With one agent dead, HQ's watch would get no label that took over three hours. An agent cannot tell a dead peer from one that is apart, so I took it back.

**An agent from an image.** [The nodes now tell it](bugs/agent-from-an-image-shows-single-labels.md). In its test the nodes and the other agent have lost their disks too, so only HQ could know, and it would have to commit every total before it answers.

**Eight points on one line.** A labelled defect of an equal version gives about 0.06 nats against such a loss. So any test needs about 75 of them on average to reach odds of 100 to 1, against ten today.
That is five hours on a line with 0.01% defects, before the labels' delay, and the last of 600 lines takes far longer: [17 hours](open-gate.md) in a trial, against a target of 200 minutes. No test can meet both. I did not run that trial again.

**A sound version that stays held,** with a plain lab, leaning inspectors and drifting false rejects. [Those counts are also a true loss's](mending-the-gates-rules.md#trade-offs-that-stand), so a rule that lifts the one lifts the other.
What can hold is that a person is asked, which `TestAHoldCallsAPersonAfterADayOrAnHourWhereMarksGoUnlabelled` shows. The target stays missed.
