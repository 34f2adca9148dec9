# What a superseded plan may do

## The problem

A healed link delivers the plan that it held before the newer one. The rules said "backward is free, forward needs proof", and
we had sorted only swaps into those two. The independent check cut a plant, applied a fleet file without one of its lines, applied
the whole file a second later, and healed the link. Both nodes of the line obeyed the first plan, unloaded, and answered 503 until
they had loaded again. HQ had taken the retirement back long before they heard of it.

Neither the simulation nor chaos could find this, since their operators never changed the roster. Our wrong guess was that a
plan which starts nothing needs no proof. The better question is whether the next plan can undo the effect at no cost.

| Effect of a plan | Undone by the next? | Needs |
|---|---|---|
| Withdraws a version, revokes a machine or token | HQ never takes these back | Nothing |
| Starts a version | No: verdicts were given | A confirmation, as before |
| Retires a serving node | No: the line stood still | A confirmation, now |
| Shortens the retention | No: records are gone | A confirmation, now. Found by making this table, not by a test |
| Drops a model from disks, changes caps or slots | Yes, at the cost of time | Nothing |

## Options for retirement

1. **The node takes the plan and serves on until it is confirmed.** It would stamp a version that its newest plan does not authorize,
   which breaks the second promise to keep the fifth. Not built.
2. **The agent sends a notice with no version.** That exists already for a line with no good version. But a node under such a
   notice reports itself refused and does not fall back from an expired candidate. Kept only for when the same plan also withdraws the
   serving version, so that its verdicts carry `reinspect`.
3. **The agent keeps the plan back until HQ has confirmed it.** Chosen. The node is then like one that is cut off, a case that every rule covers.

The agent goes by the age of its own last exchange, not by one that began after the node's poll. A poll under a notice is held for
only a second, so on a link with a longer round trip none would ever be confirmed. The price is a second check at the node, which
drops such a plan if the answer took over 3 s: a frozen node would otherwise find it in its socket an hour later.

The simulation now ends a quarter of its schedules with this mistake, after they have converged, so that earlier seeds replay as they did.
Its first form failed in 10 of 1,070 such schedules. In each, the timer of an earlier cut had ended the new one while the retirement
still stood, so the nodes were right to stop. The phase now waits for those timers.

## The same kind on disks

An old disk is a superseded plan too. An agent that started on one accepted a revoked token for the moment before it heard better.
We weighed keeping revoked tokens in the identity folder, as for machines. That misses an agent that was merely down during the
revocation. Calls with a token now wait for the same 3 s that the agent already gives its plant, or for HQ's confirmation, which
normally comes first.

## And in the status

`status` showed the three newest rollbacks and any whose version a node reported. After a change of leader a cut-off plant reports
nothing, so its fourth-newest rollback vanished, and silence read as done. Showing every rollback that some node has not confirmed
fails the other way: a node that is added to the fleet file a week before it is switched on would bring back years of them. So the
log now records that a rollback has finished. One that never did stays on show, and newcomers are asked only about the latest three.
