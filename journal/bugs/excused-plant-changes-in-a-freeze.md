# An excused plant took a promoted version in a freeze, or outside its window

**Found by** a tester, a model, on processes. The first fix was [undone](#why-it-was-undone), and [a second](#the-second-fix) stands.

**How it showed.** A plant was cut off when its wave began, and was excused. The version was promoted. The link returned in a freeze, and the whole plant swapped at once.

**Cause.** HQ's confirmation lists the candidates that may start. For a good version a node needed only a confirmed epoch.

**First fix.** The confirmation also lists the good versions that are deferred: their rollout excused some of the plant, none of its nodes serves them, and it takes no
changes now. HQ derives that at each exchange, and stores nothing. A node asks only before it moves forward, so no fall back waits, nor a boot, nor the return to a version
that it has lost. A version that a rollback has named with `--to` is never deferred. The plant's status says what it waits for.

A second tester, a model, showed the same in a running rollout whose candidate is an older good version: the node took it for good, and did not look for it in the list of
candidates. It now does, which also makes such a wave wait for fresh reports from the earlier ones (`TestACandidateThatIsAnOlderGoodVersionStartsOnlyWhenHQSays`, which failed first).
That tester also saw a returning plant begin a wave of a paused rollout. We left that at first, since the wave had begun. A later tester, a model, showed it after another plant's own rollback had
paused the rollout. A pause now holds such a plant by the rule of a freeze (`TestAPlantDoesNotBeginToServeAPausedRollout`, written with the fix). One that gave the candidate up while cut off waits for the resume too.

The first tester suspected the same of a plant that its tripwire holds in shadow until the promotion. It showed in the tracker's tests, and such a plant now waits too
(`TestAPlantThatItsDisagreementAlarmHeldTakesThePromotedVersionInItsNextWindow`, which failed first).

**Ways without a new field,** weighed on paper and not built:

| Way | Why not |
|---|---|
| Hold the promotion while an excused plant is closed | The freeze can begin after the promotion, and the link can return on any day |
| Confirm no epoch to such a plant | That ends its other candidates, and holds up its fleet files and `--to` |
| Promote without the plant's lines, and give them the version later | It changes every excuse, also in fleets that never freeze: status would call the lines current, a repeat of the file would start a second rollout, and a rollback of their old version could leave them none |

## Why it was undone

A third tester, a model, tried the deferral on processes.

| What it showed | Cause |
|---|---|
| One node had been excused in v2's rollout, long ago. A rollout back to v1 was cancelled in a freeze, and the whole plant stayed on v1, unmarked | HQ took "no node serves v2" for "has not begun", and the way off an older candidate is a move forward |
| A plant waited on v2 for v3. The rollback of v2 said that it would serve v3, and it dropped to v1 | The rollback's rules knew nothing of the wait |
| The waiting nodes said that they waited for HQ | They had no cause of their own for it |
| The wait ended with the start of a rollout back, a restore, or one node's empty disk, and never began for a plant that had needed no excuse | It was derived from a rollout's record and from what nodes serve |

The deferral had caused the first three. We first patched it. Three further rules made the scripts of the cancel, the rollback and the rollout back pass. A fourth, by which a booting node
avoids a deferred version, passed its unit test and failed the script; we did not find out why. From reading, a restart just after the cancel, or a lifted stop order, could still leave
a plant waiting. A cancel that waits is worse than a promoted version that comes in a freeze, so the field and all of its rules went. A way back still waits for HQ's word like any wave.

## The second fix

The first fix derived the wait at each exchange, from an excuse and from what nodes serve. Neither says that a plant has never begun. The second records that once.

| Part | Rule |
|---|---|
| The promotion | Marks the version as `Missed` in the lines' lists, in each plant where no node is known to serve it. It does not ask why, so maintenance and a skipped canary are covered |
| The node | Does not move forward to a marked version. It takes any unmarked one below it, so a version that `--to` had named earlier is not held. No way back looks at the mark, but for the first choice of a node on an empty disk |
| The leader | Takes the mark off for good once a node of those lines has the current plan and the files, in an open window. That is a change like the opening of a wave |
| Every change | Takes all marks off a line if it withdraws the version that the line waits on, or ends a rollout back to an earlier one. This is done once, after each command, so no kind of rollback can be forgotten |

So after a rollback or a cancel that can move a line, that line's plan is what it would have been without this fix. The mark is in the plan, so it outlives a restore, and agents and confirmations are unchanged.

A tester of this fix, a model, showed three corners on processes, and read of two more. Each test failed first.

| How it showed | Fix | Test |
|---|---|---|
| A new line, which does not wait, served the version, and so released its plant in a freeze | A node that serves the version no longer ends the wait. Only a window does | `TestANewLineDoesNotEndItsPlantsWait` |
| So would a node that had fallen back to it | The same | `TestANodeThatFallsBackToAMissedVersionTakesNoMateAlong` |
| A plant that had the files, and was cut off seconds before the promotion, still seemed free to begin, and got no mark | Every plant that has not begun gets one, and only a report with the marked plan ends it | `TestAPlantThatIsCutOffJustBeforeAPromotionWaitsToo` |
| A line that was retagged while it waited stayed on its former product's version | The rule for such lines runs after every change, and not only at the promotion | `TestALineThatIsRetaggedWhileItWaitsTakesTheVersionForItsProduct` |
| An empty HQ, which knew of no freeze, ended the wait before the restore | It ends none until a person has acted | `TestAnEmptyHQEndsNoWaitBeforeAPersonHasActed` |

**Cost.** A plant that returns takes the version a few seconds later, and that begins an epoch. Nodes of release 2 ignore the mark.

**Tests.** `TestAnExcusedPlantThatReturnsInAFreezeKeepsItsVersion` and `TestAPlantThatItsDisagreementAlarmHeldTakesThePromotedVersionInItsNextWindow` showed the bug before. `TestNoRollbackOrCancelWaitsForAPlantsWindow`,
the node's tests in `missed_test.go` and, on processes, `TestAPlantThatMissedAPromotionWaitsForTheEndOfAFreeze` were written with the fix.

## What a rollback says of a waiting plant

A later tester, a model, showed two more on processes. Each test failed first.

| How it showed | What was done | Test |
|---|---|---|
| `rollback v3 --to v2` said that every line would serve v2, while a frozen plant that had missed both stayed on v1 | The answer names the lines that still wait. They had nothing to leave, so the wait stands | `TestARollbackSaysThatAPlantStillWaitsForTheVersionThatItNames` |
| `rollback v1`, of a fallback that no node served, moved a plant from v2 to v3 in a freeze, and said nothing of it | The answer names the lines whose wait a rollback ends, and this one ends none: see below | `TestARollbackSaysThatItEndsAPlantsWait` |

**A rollback of a mere fallback** at first ended the wait on purpose. HQ cannot know whether a line is on that fallback because its own version has failed there, and we feared that the wait would then hold up the rollback.
It does not: no way back looks at the mark, so such a node leaves by itself. Only a rollback of the version that the line waits on now ends the wait.
`TestNoRollbackOrCancelWaitsForAPlantsWindow` has the case, which was an expected failure before, and `TestANodeLeavesAWithdrawnFallbackForAMissedVersionIfItsOwnHasFailed` has the feared one.

On processes the tester's script passes. The feared case ran once each with one and two slots, and with the plant connected and cut off: `--wait` ended within 0.7 s, no part went unjudged, and only the line on the fallback moved.
The cost is that such a node takes a still older version, if it has one, until its window.

A further tester, a model, tried that on processes, and showed two things.

- `rollback v1 --to v2` said that the waiting plant would serve v3. The fix had made that untrue. The answer now names the version that the plant waits on (`TestARollbackOfAFallbackNamesTheVersionThatAPlantWaitsOn`, which failed first).
- A node that had been off since v1 left it for the missed v3, and not for its mates' v2. That is what is left of the bug, for one node in place of a plant, and is [open](../open-line.md).

Two more came from reading, by models. Each test failed first.

| How it showed | Cause and fix | Test |
|---|---|---|
| A frozen plant had missed v3, and was on v1 since v2 did not load. `rollback v1 --to v3` said that it would wait, and it served v3 within a second. Shown on processes, before and after | The answer looked only at the mark, which no fallback does. It now leaves out the lines that HQ knows to be stuck. No plan changes | `TestARollbackDoesNotSayThatAStuckLineWaits` |
| A line that was retagged while it waited stayed on its former product's version, if it had passed over a newer one that is for both. Shown only in HQ's rules | Two functions said what a line waits on, and one forgot passed-over versions. They now share one | `TestARetaggedLineDoesNotWaitOnAFormerProductBehindAPassedOverVersion` |
