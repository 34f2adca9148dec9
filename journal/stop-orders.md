# One signed order in place of three mechanisms

## The problem

A plant had three ways to take a version out of service without a new plan, and HQ had none.

- **Local decisions** were an unsigned set that every machine merged. An agent took them from any node's poll, and also took the poll's list of
  withdrawn versions. One wrong field on one node became a rollback of the whole fleet. The set only grew, and an `allow-stop` in it
  applied again at any later swap away from that version.
- **Their audit** was a second file with a second exchange between the agents.
- **The [retreat](retreat-before-the-plan.md)** was an unsigned hint, followed by a quiet time.
- A rollback at HQ needed a commit, so with two replicas of three down it did nothing.

## What we built, and the choices in it

| Question | Choice | Why not the other |
|---|---|---|
| Which key signs? | The issuer's own TLS key, with its certificate in the order | HQ's plan key would have served replicas only, and rotating it must not lift an order. The price is about 1 kB and two signature checks on each node |
| Does revocation count? | No | A replaced agent's rollback must stand, and reach new disks. A revoked machine cannot connect, so a new order of its own needs a second, trusted machine to carry it |
| What is an order's id? | A hash of effect, epoch, token and request, without the time | The command line sends to every replica. With an id for each signature, each rollback would go round the plant three or five times |
| What does HQ hear of a plant's order? | Only its effect | The reason may name parts. So HQ cannot hand the signed order back, and lists the effect in the plant's plan |
| Is `allow-stop` an order? | No. It names a number that each node draws whenever its version or its reason to leave it changes | Bound to the epoch, it lapses at any unrelated change. Bound to the target version, it fails for a node under a notice, whose plan has another target. Bound to the version, it is the old fault |
| When does a refusal cost an epoch? | Only if some replica cannot say that it issued nothing | Always would make each mistyped `rollback v1` a new plan for every plant. Never would rest on the last 2,000 answers that HQ keeps, and an order can lie on a dead replica's disk for longer |

A node still remembers what its plans withdrew. When an agent lacks such a withdrawal, the node now shows the signed plan that had it.

## A suspected fault that was real

HQ used to return a plant's own rollback in its answer to a report. Plans come from any replica, and answers only from the leader. So a plant on empty
disks that got a plan and no answer started on the version that it had withdrawn. With the effect taken out of the plan again, the simulation finds this in the first schedule that
empties a plant. The cost is an epoch each time that HQ hears of a plant's rollback or tripwire.

## What it costs

With one replica of three running, the last bad verdict came 41 ms after the command started (4 nodes, one run).

On one machine, the ordinary rollback got slower. 200 nodes in 4 plants, five rollbacks a lab, the two builds in turn, on 32 cores with a
load average of 60 to 94 from other work:

| Build | Median of each lab, ms | Worst |
|---|---|---|
| With the retreat and the quiet time | 62, 49, 58 | 104 |
| With stop orders | 109, 101, 91 | 136 |

Two earlier pairs, at a load of about 140, gave 101 and 50 against 156 and 120, with one run of 323. The later build also differs in other ways.
In one plant of 50 nodes, the first node switched 6 to 16 ms after the commit, against 17 to 19, and the last after 35 to 84 ms, against 23 to 27.
So the order starts sooner and spreads more slowly. We take the cause to be that nodes which have switched now check signatures, save and poll on the cores that the rest are waiting for.
We have not profiled that, nor measured on separate machines, where a node takes no core from another.
[A quiet machine](rollback-on-shared-cores.md) later showed a gain with a core for each node, and a tenfold loss with 47 nodes a core.

## Upgrading

A node of the first release repeats only the fields that it knows, so an agent that offered it orders would offer them for ever. A poll now states its format, and an old node gets the bare effects.
We upgraded a running lab in the documented order, with one plant rollback before and one between the agents and the nodes. No part went unjudged, and neither version came back.

## What the simulation needed

Random schedules almost never refused a suspended rollback: the state must accept it on the replica, refuse it on the leader, and accept it again later. Five of the
rules for refusals survived 400 schedules. The simulated leader now also refuses for no reason, and operators repeat their last rollback.
