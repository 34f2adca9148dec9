# A new agent copies the counts

**Problem.** With 90 days of records, a new or restored agent counted for about 35 hours (125,000 records a second, extrapolated), and gave the gate nothing meanwhile. After a restore that was the whole plant.

| Option | Why, or why not |
|---|---|
| Count only the versions that still serve | Weighed. That is two weeks at a release a week, or five hours, and all 90 days on a pinned line |
| Newest first, and the rest in the background | Weighed, and the least code. But a wave could pass on its newest parts while its earlier losses are uncounted. The old parts would also push the live ones out of the index within twelve minutes, so a late view would count as a second part |
| Never count the old files | Weighed. Their labels would join no part, so a correction or a dispute would be missed |
| **Copy the index with its checkpoint** | Built. The result is what the sender had, so no rule of the gate changes |

The copy is called a seed. It names the blocks and labels in it by their own numbers, so it fits any ledger of the plant. The agent reads its logs from their start, passes over whole files that the seed has, and counts the rest.
A backup has one, and an agent asks the other for one if that spares it more than the copy costs. It first pulls the other's logs to their end, so that no label is only in its index.

Three things in a checkpoint are by the sender's clocks. A test fails without each translation.

- **Running time.** The agent takes the seed's, and moves its own files' dates along. Otherwise a record's retention would change.
- **The steady clock.** The agent sets its own by a boot that both know. Otherwise a further view would not find its part.
- **Which files can have forgotten parts.** That went by the order of counting. After a seed it is every file so far.

A seed may carry damage that its sender has not met. The agent then rebuilds as before, and takes no other for two days, or it might copy the same damage for ever.

## Figures

One run of `BenchmarkNewAgent` on three cores, with folders in memory: 10.2 million records, and a label for one in a hundred.

| | Time | In proportion, for 90 days |
|---|---|---|
| Counting the records, without labels | 67 s | 28 hours |
| A new agent has the records and labels | 4.9 s | 2 hours |
| It has the counts too | 9.2 s | 4 hours |

The last figure errs high, since the index of unlabelled parts stops growing at 4 GiB. Labels are still read one by one, and the agent takes no requests while it reads them after a seed.

## Trials

Few tests have enough records to take a seed. So we ran the ledger's tests once on a build in which every new index took one. It took 239. Two tests read no counts, which an agent gives while it loads, and one rightly objected to the room. The others passed, those with random faults among them.

A restore over damaged records named a gap for a moment, since the counting had been what met the damage. The restore now tells the next start where that is.

## What stays

A plant with no sound index and no backup still counts everything. So does the first agent to be upgraded from release 3, which has at most 8.6 days, while the other feeds the gate.
That is a known issue and no limit: counting first from the start of the oldest running rollout is untried, and would need the old parts kept from pushing out the new.
A second reading found two more obstacles, and nothing was built. A line's test for counters depends on the order of its verdicts, so old blocks among live ones could split sound parts. And the watch of a promoted version needs its whole time, so only a running rollout would gain.
The new parts now get [a count of their own](bugs/rebuild-leaves-the-gate-blind.md), which can only stop a version.
