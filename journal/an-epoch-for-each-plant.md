# A plant's plan has the epoch at which it last changed

## The problem

Every change gave every plant a new plan. While 100 rollouts started in 100 plants, 1.4% of those plans differed from the one before. And a lease had to name the very epoch of the node's plan, so a plant whose round trip was longer than the time between two changes elsewhere [got none](bugs/busy-hq-gives-a-slow-plant-no-lease.md).

## The options

| Option | Outcome |
|---|---|
| Keep one epoch, and have HQ confirm that an older plan says the same | It mends the lease, but every plant still takes every plan, and agents and nodes need a new rule |
| A counter for each plant | Rollouts, holds and withdrawals are dated by the fleet's epoch, and plants compare those dates with their plan's. All of that would need a second number |
| Each replica compares plans as it applies a change | Replicas of two releases would disagree on rules that a log entry does not record, and every follower would do the work |
| **The leader names the plants that a change touches** | Chosen. To a plant, the other epochs look like plans that it has skipped, which it could always do. No rule of an agent or node changes, so those of release 5 gain too |

## How the leader knows

It reads the change's patches. A roster, token or hold names its plants. A rollout or release names a model name, and the leader then makes that name's part of the plan before and after, in each plant that has a changed version, and compares. A field that it does not know touches every plant, so forgetting one costs only time. The random tests of `hq/rollout` and all of `lab/sim` check after each change that a plan which keeps its epoch keeps every byte.

Naming the plants by the rollout's lines alone would be cheaper, but a wide rollout's waves alter only a third of their plans.

A rollback still touches every plant. Its stop order goes to all, and a plant that lacks the model name drops the order only on a plan of a later epoch. This also keeps the comparison off a rollback's path.

## Beside release 5

The first idea was to need level 1, since a replica of release 5 drops the plants' epochs and signs every plan at the fleet's. That would have left upgraded fleets with the bug. It is not needed: a plan says the same at each epoch from its last change on, so the leader confirms whichever of them the plant has. A change from an old leader names no plants, and so touches all.

One case is left. While a replica of release 5 leads, it confirms only the fleet's epoch. A plant that reaches only upgraded followers then gets no lease until the next change, or until it reaches the leader.

## Which plants hold which entries

With plans out of the way, each change still went to every agent as an entry for its copy of HQ's log, and was written there.

| Option | Outcome |
|---|---|
| A plant holds only the entries that touch it | An entry applies only to the state before it, so HQ could use nothing after the first gap, and one absent plant would make a gap |
| Over half of the plants get each entry at once | Any half that opens HQ would have it, but the cost still grows with the fleet |
| Every plant gets entries every 20 s | A loss of HQ's disks would lose up to 20 s of acknowledged changes |
| **Nine keepers and the touched plants at once, and the others every 20 s** | Chosen. Each copy is still a whole prefix of the log. HQ opens only once three keepers have called, besides half of all plants |

As first built, this [lost changes while keepers were away](#what-a-tester-found), so the others now wait only for entries that seven keepers have confirmed. With a random 12 of 24 plants absent, HQ stays closed in 5% of all cases. If it waited for five keepers, it would in half. Up to nine plants nothing changes, and up to 12 any half has three keepers.

## The old test could not pass

It gave an agent the plan of one epoch and a confirmation of the next, and wanted a lease. A plant that has missed a cancel sees just that, so a lease would be unsafe. The test now has HQ in it, under the same name. The old input stays as `TestAPlantThatLacksItsNewestPlanGetsNoLease`.

## The gain

Beside eight changes a second in another plant, a plant 120 ms away served its new version after 1.3 s, in one run.

A lab had 20 plants, each with two agents and two nodes that listed 100 model names. A rollout started or was cancelled in one plant twice a second, 30 times. The table has sums over the 19 other plants, from one run of each build on a machine at a load of over 100. Trust the counts more than the seconds.

| In the other plants | At rest | Release 5 | An epoch for each plant | And keepers |
|---|---|---|---|---|
| New plans, each signed by at least one replica | 0 | 570 | 0 | 0 |
| Sent to them | 0.1 MB | 64 MB | 1.2 MB | 0.6 MB |
| Nodes' saves | 0 | 1,140 | 0 | 0 |
| Agents' saves of their memory | 0 | 2,525 | 0 | 0 |
| Agents' saves of HQ's log | 0 | 1,140 | 1,140 | 502 |
| Nodes' processor time | 1.6 s | 8.8 s | 1.4 s | 1.4 s |
| Agents' | 7.4-8.5 s | 26.0 s | 10.3 s | 9.4 s |
| All three replicas' | 2.8-3.3 s | 8.3 s | 3.9 s | 4.1 s |

The new plans follow from the nodes' saves. The last build has sections too, which these plants never needed. What is left goes to the keepers, and so does not grow with the fleet.

## What it costs

- The leader compares plans when it decides a change. Among 1,000 plants and 100,000 nodes, that took 100 to 160 ms for a rollout to all, and a rollback can queue behind it. A rollout to one plant took as long while the leader compared every plant that had the name, and now takes under 2 ms.
- Each change still wakes every agent's polls at each replica, only for them to wait again.
- A plant that no lost change has touched follows an HQ that was opened without those. If an admin then restores the lost history, that plant has diverged and must rejoin. The simulation found this, since its admin never had to.

## What a tester found

A model that had written none of this tried it on real processes, beside release 5.

**HQ lost an acknowledged freeze, although every plant called.** Among 12 plants, the keepers' agents were down for a few seconds. The freeze touched no plan, so the three other plants were to get it 20 s later, and HQ lost its disks 3 s after it. Release 5 kept it. The rule had guessed that keepers have an entry. Now an agent's next poll is its receipt. Unless seven keepers have given theirs within half a second, every plant gets the entry. Any three keepers that let HQ open then include one that has it. A change of the keepers goes to all at once.

| For 30 changes in one of 14 plants, in single runs | Sent to a plant that is no keeper, before | After |
|---|---|---|
| All keepers are up | 6.6 kB | 6.6 kB |
| Two are down | 2.1 kB | 2.0 kB |
| Three are down | 6.7 kB | 24 kB. A keeper gets 29 |

To drop the keepers would have been simpler, but each change would again cost every plant a write. What is left: while keepers are away, a change takes up to a second longer to reach a plant than in release 5. And `force-start` without the keepers can lose 20 s of changes. The lab's `cut` hid the bug, since it hands over HQ's last answers when it heals.

**A plant whose own plan keeps changing still gets no lease.** Rollouts started and ended on one line, and another line of that plant waited for a minute and never served its version. That took eight changes a second at 120 ms, or four at 300 ms. There are two causes, by reading. HQ's answer names a newer plan than the plant has. And each new plan ends the node's poll before an exchange that began after it has returned. So it is not enough to accept a lease under a later plan. The agent would also have to hold plans back from its nodes for a round trip, which delays cancels and holds, or a lease would have to outlive its poll. Neither was built, and the case is a known issue.

**A node that enrolled in maintenance changed its plant's plan without an epoch.** Plans name such nodes, so that a trace can say what it may lack. In release 5 the fleet's next epoch brought that along. Now the plant could have waited for ever, so such an enrolment raises the epoch. Any change that alters a plan must now raise it.

**Lesser.** `status PLANT` put the fleet's epoch above agents with a lower one, which read as lag. One mutant had ceased to break anything when the leader came to compare fewer plans.

**What held.**

- An upgrade from release 5 under traffic, with a rollback at each stage, HQ's way back to release 5, and `raise-level` with a replica down or old.
- Ten changes of leader between the two releases, some on empty disks. An untouched plant kept its candidate throughout.
- A node of release 5 that came back with a rolled-back version, in a cut-off plant that had gone over to sections. It left that version on a stop order, and warned that its verdicts were marked.
- Restores, forced starts and rejoins among plants of different epochs.
- A build that compared every untouched plan, list of revocations and set of sections after each change found no difference in those labs, or in whole-fleet tests of variants, holds and restores. Random commands showed one: after a version comes back from the archive, a replica's cached list of revocations can differ from a new one. By reading, only the epoch that it names for HQ's run differs, and both are true.

A plant that no lost change has touched now follows an HQ that was opened without those changes, and gives up its copy of them. So `hq restore --from-plant` must name a plant that has diverged.
