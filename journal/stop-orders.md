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

At first the simulation had no replicas, only a function that issued an order from some past state. So the rules that live in a replica had no mutant. They are now a pure
type, which three simulated replicas run with their own disks, boots and places in the log. Their mutants took up to 882 schedules of the whole fleet,
and the leader's check of the token 360. In schedules of one node and many rollbacks, each takes far fewer, and a schedule costs a quarter as much.

We could not at first say what "a booting replica issues nothing" is for, since a running replica may be as far behind. It protects the replica's word. A replica that
has applied a refusal says that it will never issue an order for that request. On an old disk it has forgotten the refusal, and a late copy of the request makes it break its word.

"Machines remember withdrawals" survived 4,600 schedules, even with a scenario made for it: a node proves the withdrawal to its agent in the very next poll, and
gets it back as a signed order. The memory counts only if the agent dies at that moment. The scenario now sees to that.

## What a review found

| Fault | Now |
|---|---|
| An order is sent before it is saved. A replica that crashed in between came back and said that it had issued nothing, so exit 1 rested only on the leader's last 2,000 answers | It gives its word only for versions published since its boot. Saving first would put a sync before every rollback. A time limit would assume that nobody repeats a request id later |
| Each try of a script that repeats `rollback` without a majority was a new order, for every node to check and save | One order for a token, version and epoch |
| A suspension found twins through the plant's plan, so it missed them where that plan lacked the version itself, and exit 3 named the plant as obeying | The order has the digest |
| A replica that had missed a refusal named plants as obeying, where its order was void | Agents say which orders are void |
| A plant that rolled a version back while cut off then took a twin that HQ had started meanwhile | HQ extends the rollback when it hears of it |
| After a restore, a second refusal could replace the first with a lower epoch | The higher stays |
