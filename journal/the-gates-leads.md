# The gate's leads, and its bugs that stay open

Testers, all models, left leads that they had no time for. A model went through them. Unless it says otherwise, it used tests of the rules, and no real processes.

## Shown and fixed

- [A waiver cleared a later doubt](bugs/waiver-clears-a-later-doubt.md).
- [A late line could take a version whose rollback HQ had lost](bugs/late-line-takes-a-lost-rollback.md).
- [A late line's alarm held a better version for good](bugs/lift-does-not-answer-a-late-line.md). The first alarm is right: without labels, nothing tells more catches from more false rejects.
- [The control of the script on the leader's clock](bugs/label-under-way-ends-a-wait.md) failed for a fault of the gate.
- [`quality` lost a comparison](bugs/quality-loses-a-comparison.md), [`--to` revived a threshold](bugs/rollback-to-revives-a-threshold.md), and [a proven loss was called a doubt](bugs/proven-loss-is-called-a-doubt.md).
- [`--to` hid a newer version's hold](bugs/rollback-to-buries-a-held-version.md).

## True, and no wrong answer

| Lead | What happens |
|---|---|
| A later wave needs a second window if labels come late | The line may neither serve without its labels nor change outside its window. Status names the next window, and the rollout ends in it. A shadow wave before it avoids the wait. `TestALineWhoseLabelsMissItsWindowServesInTheNext` |
| An emergency leaves unlabelled lines behind | Only lines that it does not require. An emergency passes over no gate, and the rollout lists them. The same command reaches them once their labels have come. `TestAnEmergencyNamesTheLineThatHadNoLabelsAndASecondReachesIt` |
| An excused plant's suspicion holds the wave | By reading. Labels against a version count on any line, and the wave advises `skip`. Its plant's hold no longer does |
| `rollout report` refuses a rollout that has not passed, and lists earlier rollouts' events and figures | By reading. The refusal says why. The waves' evidence and waivers are the latest rollout's. The dated events and the figures are the version's, as in `history` and `quality`, and the manual now says so |
| `rollout list -o json` says wave 1 before that has begun | By reading. The first wave's own state says that it is ahead. Programs may index the waves by the number, so it stays |
| `quality` once counted 660 parts where a station had 659 verdicts, under load | That station drops a verdict that takes over a second, which the node still records. On real processes, with the nodes paused twelve times, it asked about 1,659 parts and kept 1,647 verdicts, and `quality` counted 1,650. Without pauses it was 655, 655 and 650. The first run left no record, so it may also have been the overcount with two agents that a tester has found since |

## Mended by earlier fixes

| Lead | Test |
|---|---|
| Excusing a shadow's only node, or giving it one slot | `TestAnotherNodeTakesOverTheShadowOfOneThatCannotRunIt` |
| A held or missed release without a comparison excuses the next | `TestAnUncomparedReleaseExcusesNoLossOfTheNext` |
| A file is refused again for a required line that has the version | `TestAFileRunsAgainForItsSkippedLines` |
| The rollback of a held version's baseline leaves its rollout running | `TestRollingBackTheBaselineOfAHeldVersionDoesNotPutThatInService` |

## Still open

These have entries of their own: [two seconds of marks](bugs/next-rollout-marks-sound-verdicts.md), [a product that runs only outside its window](bugs/product-that-rests-in-the-window.md), [second verdicts](bugs/second-verdicts-delay-the-gate.md) and [eight points on one line](bugs/eight-points-on-one-line-are-promoted.md).

**Agents that are apart.** I let no total of a joined hour leave while the other agent was unheard. The bug's test passed, and `TestEachTotalAfterALostRecordAddsABatchOfLaterParts` failed: 30 of 70 labels left.
With one agent dead, HQ's watch would get no label that took over three hours. An agent cannot tell a dead peer from one that is apart, so I took it back.

**An agent from an image.** [The nodes now tell it](bugs/agent-from-an-image-shows-single-labels.md). In its test the nodes and the other agent have lost their disks too, so only HQ could know, and it would have to commit every total before it answers.

**A sound version that stays held,** with a plain lab, leaning inspectors and drifting false rejects. [Those counts are also a true loss's](mending-the-gates-rules.md#trade-offs-that-stand), so a rule that lifts the one lifts the other.
What can hold is that a person is asked, which `TestAHoldCallsAPersonAfterADayOrAnHourWhereMarksGoUnlabelled` shows. The target stays missed.
