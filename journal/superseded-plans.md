# What a superseded plan may do

## The problem

A healed link delivers the plan that it held before the newer one. The rules said "backward is free, forward needs proof", and
we had sorted only swaps into those two. The independent check cut a plant, applied a fleet file without one of its lines, applied
the whole file a second later, and healed the link. Both nodes of the line obeyed the first plan, unloaded, and answered 503 until
they had loaded again. HQ had taken the retirement back long before they heard of it. A superseded `retention: 1m` deleted all 281 parts of a trace.

Neither the simulation nor chaos could find this, since their operators never changed the roster. Our wrong guess was that a
plan which starts nothing needs no proof. The better question is whether the next plan can undo the effect.

| Effect of a plan | Can the next plan undo it? | Needs |
|---|---|---|
| Withdraws a version, revokes a machine or a token | HQ never takes these back | Nothing |
| Starts a version | No: verdicts were given | A confirmation at the node |
| Retires a node, shortens the retention or `health_max_age`, adds a token | No: a line stood still, records are gone, a caller got in | A confirmation at the agent |
| Drops a model from disks, changes a prefetch | Yes, at the cost of time | Nothing |

## Options

1. **The node takes the plan and serves on until it is confirmed.** It would stamp a version that its newest plan does not authorize,
   which breaks the second promise to keep the fifth. Not built.
2. **The agent takes the plan, and guards each effect** (`94ea2a9`). It kept the plan from serving nodes that it would retire, and the ledger shortened its
   retention only once told. That passed the check's scenario and 100,000 schedules, and was wrong in six ways, which a review and the next check found within half
   an hour. The plan was still in force at the agent, so:
   - a node that restarted got it, and a power cut stopped the line until the link healed;
   - labels for the line were refused, `plant start-node` did not know its nodes, and a one-slot node could not reload after a local rollback;
   - a restart of the agent applied the short retention;
   - if the plan also withdrew the serving version, the nodes kept that for as long as the cut lasted, with the fallback loaded.
3. **The agent sets the whole plan aside.** Chosen. The plant is then simply one that has not got the plan, a case that every rule covers, and
   the ledger and the answers to nodes know nothing of it. Withdrawals pass at once, by the way that already existed for those that a restored HQ has
   forgotten. We first missed that revocations of tokens must pass too: a leaked token and its replacement often share a plan. It costs one more exchange with HQ when the fleet file or a token changes.
4. **Every plan waits for a confirmation.** The simplest rule, but a rollback would then wait for an election. Not built.

The confirming exchange must begin after the plan came, and may take as long as any exchange, 5 s. With the 3 s that a node allows for a start, a link with a longer
round trip would never take another plan. A node also drops a plan that retires it if the answer took over 3 s: a frozen node would otherwise find it in its
socket an hour later. An agent with no plan at all takes the first at once, so that a plant on empty disks can start while HQ has no majority.

The simulation ends a quarter of its schedules with this mistake, after they have converged, so that earlier seeds replay as they did.
Its first form failed in 10 of 1,070 such schedules. In each, the timer of an earlier cut had ended the new one while the retirement
still stood, so the nodes were right to stop. The phase now waits for those timers.

## The same kind on disks

An old disk is a superseded plan too.

- **An agent** that started on one accepted a revoked token for the moment before it heard better. We weighed keeping revoked tokens in the
  identity folder, as for machines. That misses an agent that was merely down during the revocation. Calls with a token now wait for the same
  3 s that the agent already gives its plant, or for HQ's confirmation, which normally comes first.
- **A replica** on an old disk and cut off from the others accepted one for reads, although its identity folder listed it. It now looks there.
- **A whole plant** on old disks served a version that its operator had rolled back, while HQ's status showed that very rollback. We had thought of local
  decisions as flowing only up. HQ's answer now carries those that the report lacks, which normally is none.

## And in the status

`status` showed the three newest rollbacks and any whose version a node reported. After a change of leader a cut-off plant reports
nothing, so its fourth-newest rollback vanished, and silence read as done. Showing every rollback that some node has not confirmed
fails the other way: a node that is added to the fleet file a week before it is switched on would bring back years of them. So the
log records when a rollback finished, and one that has not stays on show. A plain flag was not enough: taking the silent plant out of the fleet for
five seconds set it for good. The log therefore also has when each node left, and its return reopens what finished meanwhile.
