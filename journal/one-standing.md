# One standing for each line, and no serving without a basis

**The problem.** Five places said what a line should serve: HQ's commands, HQ's status, the agent, the rollback's preview and the node. And a line served a
candidate untried unless one of seven calls of `holdUntried` remembered it. Nine of 44 sampled bugs of release 5 came from those two facts.

## One function

`fence.StandingOf` takes a track and a `Stops`, which says what is withdrawn, suspended or held. A machine's fence is one `Stops`, and HQ's state another.
The random tests now check that both give the same standing for every line after every command. A node takes from it which releases are sound, and adds which it has at hand.

Building a whole plan at HQ for each question would have needed no interface. But a plan of a plant with many names takes 4 ms, and status asks of every track.

The old rules ran beside it first: 153,948 tracks from 1,500 sequences of `TestRandomCommands` (A), and 218,055 from `TestLinesChangeOnlyWhenTheyShould` (B), which has products.
HQ's standing and the plan's never differed. The old rules did:

| Old rule | A | B | Where, and which is right |
|---|---|---|---|
| The agent's `intended` was empty | 1,037 | 1,442 | The line has only a last resort. HQ named it and the agent did not. Both name it now, since the nodes serve it |
| HQ's `serves` named the candidate | 44 | 324 | The plant had rolled it back, so `rollback --to` could name a version that the line had left |
| HQ's `intended` named the target | 7 | 62 | It was parked, or a rollout's shadow had taken its offer away. No node was on its way to it |
| `serves` and `intended` named another than the nodes choose | 0 | 59 each | The newest taken version is for a former product. Nodes go to an older one that fits, or to another last resort |
| `Headless` said that verdicts are marked | 29 | 108 | In 88 a candidate serves unmarked above a held fallback. In 49 the line has a sound version below its former product's |
| `Headless` did not say so | 0 | 10 | One fallback is held and the other is for a former product, so every verdict is marked |
| The agent listed one more hold | 37 | 0 | An earlier release of the files that a second rollout brings again |

B stopped early, on a fault of its checker that only shows beyond its usual 500 seeds: it took a returning line's late offer for its good version. The old rules were deciding then.

## A basis, and `settle`

A command records why a line may serve: its own labels, the first wave, a split line or a waiver. `settle` runs once after the command, and holds each line
whose turn has come without one. It adds the two bases that are facts of the line: nothing there can compare, or it serves those files already.
It reads only the rollouts and tracks in the change's patches. A rollback adds no release but the one that `--to` names, whose stage is its basis.

Our first idea was to ask for a basis whenever a line's `Intended` changes. But a rollback can uncover a late offer, which would then be held although its promotion had cleared it.
So a release needs its basis once, when it enters the list, and a candidate at each wave's pass.

We also weighed storing every basis in the rollout. Scopes such as `*` come to cover lines that are added later, which is the very bug of the release report, and
lists of lines would add about 6 kB to each save of a rollout. A basis therefore lasts for one change, and its absence is stored as the same hold as before.
Only a line that no gate tested keeps `Release.Basis`, for the report. Plans leave it out. A replica of release 5 drops it, and the report then names only `--initial` and `--to`.

Both rule sets decided 93,098 commands, which made 5,047 waits. They differed on 93:

| Waits | Only by | Why |
|---|---|---|
| 65 | New | A line that goes back. See below |
| 12 | New | A line added while the promotion waits for its plant's window. The old rules held it later, at the promotion |
| 14 | Old | The test has the gate call a line untried before wave 1. The real gate does not run then |
| 2 | Old | The line's plant had rolled the version back, so the hold covered nothing |

Our first `settle` held a line in a closed plant only at the promotion, and `TestRandomCommands` wanted it held once the last wave had passed. We kept the test's rule.
`TestALineWaitsIfItsBasisIsTakenOut` takes the basis out of ten ways of joining, and `TestALineThatJoinsInANewWayWaits` invents one more.

## The wrong answers that went with it

**A way back was not held.** `holdUntried` skipped such lines, and both random checkers excused them, although the manual did not. On real processes the old code stamped
parts with a version of recall 0.4. The exception had hidden a second fault: a plant left such a line out of all its tests once another line had the version going forwards, so no labels could
have ended its wait. An agent of release 5 still does, and such a line then waits for the upgrade or a person. Two cases must not wait, since the version would be compared with itself: a hold has sent the line
back already, or a rollback does so during the wait. *Cost:* a way back takes about ten labelled defects on each line, or a waiver. `rollback --to` waits for nothing.

**`rollback --to` after a plain rollback** now moves the lines that the rollout had reached, as it does in the plain one's place. If a fleet file has been applied since, or the rollout was cancelled before,
it moves none of them, and the answer names a newer version that stays on offer.

**A line whose only two-slot node is in maintenance.** [Three attempts](bugs/line-in-maintenance-serves-untried.md) had held it inside a wave, which then required it or had no canary.
It is now in no wave, like a line that is added late, so nothing requires it and `settle` holds it at the promotion. If every line is such, the canaries are still split.
*Cost:* where the spare stays off, each other line needs `rollout lift`, and status says so. A line that cannot be split at all is held in its wave, as before.

**A deleted fallback** leaves the line's list when a rollback moves it up among the three that a plant keeps ready, if a stored one lies below. No node serves it at that moment.
To drop it only once it is the head could take it from a cut-off plant that still has it. Leaving it out of the plan alone would have made replicas of two releases sign different plans.
*Cost:* publishing it again no longer makes it a fallback.

## Stages

`Passed`, `Missed`, `Untried` and `Chosen` became `Release.Stage`. They are still stored as four flags, in an embedded struct. A marshaller of its own would have been promoted to the three types that embed `Release`.
The other flags of `Release` and `Candidate` stay. Most are independent facts, such as `Shadow` and `Late`, whose four combinations all occur.

## What it costs

Three alternating runs on four busy cores, in ms. The later build also has other changes of that hour.

| | Before | After |
|---|---|---|
| Deciding a rollback among 2,000 names | 6.9 to 8.6 | 7.0 to 9.4 |
| Status with 2,000 names | 40 to 50 | 45 to 56 |
| Status in the tracker's `BenchmarkLeader` | 76 to 86 | 86 to 101 |

## What a tester found

A model that had written none of this ran labs of real processes, and compared two orders of commands in 20,826 random states.

**`rollback --to` moved lines that never had the version.** After a plain rollback it went by `Reached`, whose scopes also cover a line that joined during or after the rollout.
That line went to the named version with no gate, which release 5 did not do. 43 of 250 random histories showed it. The rollback now records the lines on trial, and
`TestLinesChangeOnlyWhenTheyShould` wants both orders to move the same lines. That check also found that a twin's old, cancelled shadow kept a line from moving.
Ignoring every rollout with a fleet file since its start would have needed no field, but maintenance changes that file often.

**A job that ran again restarted a cancelled way back.** A reason was spent only if a newer version had come since. Now it sends lines back once.
*Cost:* another attempt at a way back, or a second run for its skipped lines, needs a new reason.

**A way back waited in silence once the newer version was held,** as in release 5. Its lines then serve the older version already, and no part gets a second opinion. Status now asks for a waiver or a cancellation.
We did not let the wave pass by itself, since that would replace a version for good on a hold that labels may yet lift.

**Three holds at once led to a deleted fallback,** since only rollbacks drop one. Dropping it for a hold would be a lasting change for a passing cause, so the standing now passes over it, for HQ, agents and nodes alike.
It does so only where the line has come down to it, beyond the three that a plant keeps, and a stored one lies below. Calling every deleted release unsound would have marked the verdicts of a node that was off for long, and of a line whose version a restore has lost.
*Cost:* a node that still has the files does not use them. A plant that is cut off has only three versions in any case.

**A cut-off plant listed a way back's wait** after its own rollback had sent the line there. HQ ended such a wait, and the agent did not. Both now ask the standing.

**What held.** A way back waited for each line's labels, and a cut-off plant's rollback did not wait with it. A line with its spare in maintenance gave no verdict of a version that was blind there, before or after the spare's return.
HQ's rollbacks passed over a deleted version, `--to` after the gate's rollback moved only the canary, and the report named the lines of `--initial`.
