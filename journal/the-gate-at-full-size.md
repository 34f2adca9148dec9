# The gate at full size

3,000 nodes took a model through the default gate to its last wave, and rolled it back as HQ's leader died. Every verdict was right.
**But lines still stalled, and no rollback of the whole fleet took under 100 ms.** [The last runs](#a-third-question), on four slower cores for a plant, were the worst.

## The question

Can 3,000 nodes at full traffic, on separate machines, take a model through the default waves and gate to the last wave, and roll it back as HQ's leader dies,
with no line stalled and every verdict checked? And does a rollback then take at most 100 ms, with or without the leader?

Release 3 could not. On 24 machines of four cores no promise of safety broke in 39 million verdicts, but lines stalled over a thousand times, for up to 44 s,
and no gated rollout reached its last wave. Rollbacks took 106 to 155 ms, and one 521.

One machine cannot answer it. 3,000 nodes and their cameras keep about 30 cores busy at rest, and far more in a rollout, so on 32 the figure would be the queue for a core.
The smallest cluster that can is the one on which release 3 failed: four cores for each of 24 plants, three machines for HQ, and one for the operator.
It is worth starting only once 1,500 nodes hold on one machine.

## The method

[`tools/machines`](separate-machines.md#a-tool-that-anyone-can-repeat) has three new cases for it: `gated`, `leader` and `drop`.

| Choice | Why |
|---|---|
| A gated round has a fixed length, like any other | Hosts share only a clock, and the leader must die within milliseconds of the command. The report refuses a round that was not in its last wave by then |
| That length is over 31 minutes for the default gate | With 24 plants there are seven waves. The first soaks for one minute, and each other for five |
| Stalls count through the whole round | The tool looked only at the seconds around the command, and only for unjudged parts. A line whose every verdict was late during a rollout would have passed |
| A drop in recall comes from the parts, not from the model | A simulated model goes by a hash of the part's id, so the cameras choose ids until the version misses half of the defects. The share of defects stays the same, nodes need no switch for tests, and every verdict can still be checked. A model that was bad from the start would never have been promoted |

HQ had three machines of four cores, and the operator one of two. Each plant had one machine for its two agents, 125 nodes and the cameras of its 26 lines, with folders on
one ext4 disk without a journal. That is 24,960 parts and about 7,000 labels a second in all. Links had 100 Mbps and 30 ms, and packets up to 60 kB. Models were simulated and had 1 MB.
All were virtual machines on AMD EPYC of family 26, on hosts with other tenants, and their network is a tunnel that uses their own cores. Speeds vary between runs, and by up to a factor of two between machines.

Before we began, one lab of 1,500 nodes had held on 32 cores with its folders in memory. With all of them on one disk, one had not.

A **stall** is a line with no verdict in time for 0.5 s. Its parts may all get late ones. Every run is listed, and none was repeated.

## Four cores for a plant

The build was `74e4635a`. In the first series each rollout went to all 624 lines at once, 10 s before its rollback. Times are in milliseconds.

| Case | Last bad verdict | In the median plant | Stalls in each round | Longest |
|---|---|---|---|---|
| Plain | 260, 137, 184, 232, 128 | 86, 78, 72, 76, 74 | 451, 225, 109, 44, 28 | 2,099 |
| The leader killed | 134, 142, 140, 309, 183 | 70, 71, 81, 85, 74 | 41, 16, 6, 8, 25 | 1,266 |
| The leader and an agent of each plant killed | 443, 318, 386 | 96, 96, 137 | 24, 19, 16 | 906 |
| Half of the defects lost after a promotion | 7,353 | 7,161 | 31 | 747 |

All 6,889,238 verdicts were right for their stamps. Of 6,788,170 parts 120,066 were late, and one went unjudged, in the first rollout, which began together with the cameras.
`perf` ran on one plant in round 9 and on three in round 12, and its output was worked through at the lowest priority around those rollbacks. Other plants were the slowest in both.

Then one version went through the default waves and gate, **with `min_soak` cut to 15 s.** Each wave took 33 to 35 s, and the seventh began after 200 s. Ten seconds later it was rolled back
as the leader was killed: in 186 ms, and 86 in the median plant. All 5,517,691 verdicts were right, and no part went unjudged. But lines stalled 133 times, in 9 of the 24 plants, for up to 1.3 s.
The slowest parts mostly came as the cameras started and as wave 2 put the version in shadow everywhere.

### What limits it

- **Not HQ.** Its leader used 0.23 cores and 108 MB through the gated rollout, and the median plant was no slower for its death.
- **Not the steady load.** A plant's machine was 0.9 to 1.4 cores busy over that rollout, and the cameras were a third of that.
- **A rollout's burst.** In three plants' profiles, the four cores were full for 1.2 to 1.7 s as the 125 nodes took a version. That is 30 to 40 ms for each, with the agents' share.
  The profile is flat: sending, receiving and checking the model take about 15%, polls 8%, references 8%, opening files 7%, Go's `sysmon` up to 7%, and the swap's rules 6%.
- **The hosts.** Linux counted 0.02 to 1.14 of a plant's cores as stolen during the gated rollout. The three plants that lost most had 89 of its 133 stalls. But two that lost almost none had 30, so that is not the whole cause.
- **The worst of 24.** A rollback's figure is its slowest plant's, and that was seldom the same one.

Stalls fell tenfold over the first four rollouts. We guess at first handshakes between nodes, and at memory that a new virtual machine has yet to touch. Neither was tested.

## A second question

With four cores for a plant, lines still stalled whenever a wave first reached all of it, and the cores were then full. Real nodes share no cores.
Do the stalls end with eight for each plant? The gate with its whole soak runs on those, since four have already answered no.

## Eight cores for a plant

### The default gate

The build was `01c8c8ca`, and the rollout file named only the version. Nobody steered it.

| | Wave 2 | 3 | 4 | 5 | 6 | 7, the last | The leader's death and the rollback |
|---|---|---|---|---|---|---|---|
| Began after, in minutes | 1:15 | 8:07 | 13:50 | 20:02 | 27:03 | 33:36 | 36:30 |

- All 3,000 nodes served the version before the command, and HQ had all of their confirmations 2.1 s after it.
- All 54,944,316 verdicts were right for their stamps, and no stamp broke a promise. Of 54,911,466 parts 10,738 were late, and none unjudged. Agents took 15.7 million labels.
- The last bad verdict came after **571 ms.** Two other plants took 444 and 200, and the other 21 took 88 to 114. The command returned in 98 ms.
- **Lines stalled 21 times, for up to 812 ms,** in two plants. To go by the slowest part of each ten seconds, two stalls came as the cameras started, and 19 while their plant was in shadow and wave 5 soaked elsewhere.
  None came with a wave or the rollback.

Around those stalls the hosts were stealing about four and five of the machines' eight cores, and under two were busy. The three slow plants of the rollback were losing 2.4 to 4.7.
So we blame the hosts, but only machines without other tenants can show that.

**We changed the timetable during the run.** It allowed 34 minutes, and the waves were slower than we had reckoned. After 29 we restarted the operator's part, without its set-up and with its clock 150 s behind, and the other hosts followed.
No replica, agent, node or camera was touched. For those 150 s, in wave 6's soak, stalls were not counted. Verdicts and late parts were: 48 were late, 46 of them in one plant, and none took over 132 ms.

**A soak of five minutes took 5:43 to 7:02.** HQ counts the gap between two of a line's reports only up to twice the gap before, since more may be a break. In one stretch of 96 s the soak grew by 75.
The likely cause is that a line's date moves unevenly as its nodes renew theirs: with gaps of 1 and 9 s in turn, the rule counts 2:54 of five minutes (`TestALineThatNeverRestsSoaksAllTheTime`).
That errs on the safe side, and a looser rule would count real breaks, so it is a known issue for now.

### Rollbacks

The build was `567ee36e`, in which lines fetch a small model one after the other. Each rollout went to all lines, 13 s before its rollback. Both the build and the cores differ from the first series, so neither's own gain shows.

| Case | Last bad verdict, ms | In the median plant | Stalls in each round | Longest |
|---|---|---|---|---|
| Plain | 169, 133, 367, 476 | 70, 66, 74, 76 | 0, 0, 3, 0 | 602 |
| The leader killed | 290, 146, 273, 262 | 64, 61, 68, 66 | 0, 0, 12, 1 | 838 |

All 3,159,263 verdicts were right. Of 3,144,010 parts 7,972 were late, and none unjudged. In 18 plants every rollback took at most 90 ms.
The two plants whose hosts stole most, 2.4 and 3.4 cores on average, had all 16 stalls, and one or the other was the slowest in six rounds.

## Wrong guesses

- That twice the cores would make the slowest plant quicker. They ended most stalls, but these machines lost more to their hosts, and the worst rollback was slower.
- That the default gate needs little more than the sum of its soaks. Allow 36 minutes to reach the last wave.

## Not tried by then

Release 3 in turn with these builds on the same machines; models of real size; uneven traffic; the whole soak on four cores; the last wave's own gate at this size; and the newest build on four cores.
The drop in recall was run once, with a lab far quicker than a real one, so its 7.4 s is what the system adds and not what a plant will see.

## A third question

Lines now fetch a small model one after the other, and a soak no longer loses time. Neither has run on four cores for a plant.
Do 3,000 nodes at full traffic on 24 such machines take a model through the default gate to its last wave, and back as HQ's leader dies, with no line stalled and every verdict checked?
One machine of 32 cores still cannot say, and the smallest cluster that can is that of the first question.

**No. The gate and the rollback worked, and every verdict was right, but lines stalled more than before, and parts went unjudged.**

The build was `84aee47c`. These machines had AMD EPYC of family 25, not 26, so the figures do not show what spreading the downloads gains.
One fleet ran `--lead 13s --cases plain:3,leader:3,gated:1:29m`. Nobody steered it, and no profiler ran. We read the plants' logs twice, in wave 3.

| Case | Last bad verdict, ms | In the median plant | Stalls in each round | Longest |
|---|---|---|---|---|
| Plain | 547, 960, 747 | 122, 99, 153 | 732, 205, 311 | 9,781 |
| The leader killed | 1,024, 670, 547 | 202, 129, 98 | 353, 184, 214 | 13,179 |
| The default gate, and the leader killed | 278 | 126 | 2,566 | 9,768 |

| | Wave 2 | 3 | 4 | 5 | 6 | 7, the last | The leader's death and the rollback |
|---|---|---|---|---|---|---|---|
| Began after, in minutes | 1:17 | 6:30 | 11:52 | 17:05 | 22:21 | 27:35 | 29:00 |

- All 46,498,814 verdicts were right for their stamps. Of 46,074,604 parts 512,327 were late, and **16,803 unjudged.** Agents took 13.2 million labels.
- **The soak is mended.** Five minutes took 5:13 to 5:22. HQ had all 3,000 confirmations 2.3 s after the command.
- **The six short rounds left 11,211 parts unjudged, 10,067 of them in one plant.** Its machine was 3.6 cores busy, where the others needed 1.3 to 2.3 for the same traffic. Every plant stalled at least once.
- **In the gated round, few stalls came with a wave.** 123 came as wave 2 began. Four plants had 2,277 of the 2,566, mostly in the middle of soaks, and their hosts stole 0.5 to 1.4 cores on average. Two of them had all 5,592 unjudged parts. One lost 5,315 within a minute in which its host stole 2.2 to 2.9 cores. Nine plants never stalled.
- The report names only a round's first fault, so a stall hides whether every node served the version before the command. By the raw results, all 3,000 did in the seven rounds.

### The short rounds again

We had planned release 3 and then this build once more, on the same machines. **Release 3 never started:** the tool now gives `token create` the flag `--host`, which that release lacks, and we had not tried the pair beforehand.
So nothing here tells slower machines from a slower build. One plant's machine was lost with its results, and we do not know when or why. These figures are summed from the other 23 plants' files, since the report refuses an incomplete set.

| Case | Last bad verdict, ms | In the median plant | Stalls in each round | Longest |
|---|---|---|---|---|
| Plain | 544, 399, 724 | 144, 109, 84 | 313, 209, 192 | 4,811 |
| The leader killed | 289, 511, 502 | 87, 89, 115 | 127, 68, 79 | 2,772 |

All 2,319,401 verdicts were right, and all 2,875 nodes served each version. Of 2,247,493 parts 101,559 were late, and 576 unjudged, 537 of them in one plant.
The plant that had lost 10,067 parts lost none, with the same build and traffic. So a machine's speed varies within an hour by enough to decide the result.

We changed nothing in the product, and took no new profile. The next step is machines without other tenants, with the two releases in turn.

## Does a verdict wait for the disk?

In release 5 we delayed each call on a file's name, and each sync and positioned read or write, by 1.2 s on both nodes of a line, with `strace`. A rollout of 20 MB and its rollback ran meanwhile.
Of 6,257 parts none went unjudged, and the longest gap between two verdicts was 0.13 s. The candidate had not begun to serve after 170 s, so the run may have had no load. Nor did it delay plain writes or page faults. The stalls on one shared disk remain unexplained.
