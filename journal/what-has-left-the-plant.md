# Recording what has left the plant

A testing model found four faults in how counts reach HQ after a promotion. Each came from working something out again that could have been recorded.

| Fault | The guess | The fact |
|---|---|---|
| Two reports differed by one label when a line was retired, or when a silent camera's records came | Each report summed the released share of every bucket that counted *now*. A batch of ten spans lines and minutes, so any filter could cut one | What has been let out |
| HQ counted everything twice where the agents' clocks were 48 hours apart | Stretches over a day older than an agent's first are ones that it has lost | The time in the part's record |
| After both agents were wiped, HQ ignored new counts until they outnumbered the old | The agent with the larger total knows everything | The same |

## Batches

A change to a part or label now waits in its bucket. A report that finds the bucket fit to count moves its changes to the release's queue, for good, and the queue lets them out by tens.
A later plan can leave a whole queue out, or drop its other version's opinions, but nothing can cut one. Since the changes are kept singly, the rests of twelve stretches also leave in exact tens when they join into an hour.

We weighed two other ways on paper.

- **Batches of one line,** as release 3 had. Every filter is then safe, but few lines have ten labels in five minutes, and the fleet's alarm would hear nothing for three hours.
- **Keeping back all of a stretch while any of its parts lacks a view.** One dead camera would hide the whole plant from HQ.

The cost: after a promotion, HQ's watch keeps the counts of a line that is retired. The plant's own watch drops them.

The queue bred one bug, which an old regression case found in two of four runs on processes. A bucket folds 250 waiting labels into whole batches, to bound its memory.
While a second camera was cut off, its defects were folded in as misses. Its views then came, but a view is no news, so their corrections waited for ten more labels while the batches left.
HQ withdrew a version of recall 0.999 for missing 34%. A view now amends the batches that are still in its bucket, and four more runs passed. Never folding would be simpler, but a bucket would then grow with each label for as long as a camera is silent.

A checker then found a tally with 15 verdicts. A refused or failed part is in no cell, but filled a batch, so nine of them showed the verdict on the tenth, and their labels its label.
They now wait apart, and leave with a batch of verdicts or in tens of their own.

## Stretches

Each agent dated parts by its own clock, so HQ could never mix two agents' stretches, and had to guess which of one's the other lacked. A stretch is now named by the earliest time in the part's records,
which is its node's. Every agent reads that alike, also on a new disk. HQ keeps the fuller tally of each stretch, and knows nothing of agents. The tally says separately when that was on the plant's clock.
We first took that date as it came. On real processes nothing counted twice, but a period jumped by 48 hours with whichever agent had spoken last, and the fleet's alarms go by those dates. HQ now takes the middle of the nodes' clock, the agent's and its own.

| Also weighed | Why not |
|---|---|
| HQ shifts each agent's stretches by the skew in its report | A wrong clock is usually set right later, and the old stretches keep their dates |
| Agents date parts by the median of their nodes' clocks | A wiped agent's median is that of the first node that it hears |
| HQ reads one agent, and replaces everything | A wiped agent knows only its retention, so HQ would lose the older figures |

A stretch's date was first its parts' mean offset. Around a step of the plant's clock that gave a time that neither clock had shown. It is now the offset of most parts.

The cost falls on plants whose nodes have wrong clocks, which status names. Their labels are spread over more stretches, and leave later. A node that is days ahead has opened today's stretches long ago,
so once a release has run for twice that long they may be hours or days, which blurs that plant's share of the fleet's alarm. No sum is wrong, and the plant's own watch goes by the agent's clock.

## Two agents cut different tens

Each agent cut batches in the order in which it counted labels. Where that differed, their totals at the same number of labels could differ by one label for another. Release 3 has this too.

It is common. We tapped the links of a lab of 13 nodes whose labels went to either agent at random, up to two seconds after the verdict, so that some may have overtaken their records at the other. These are single runs on a busy machine.

| | Tallies sent | Not in tens | Distinct totals | That the agents gave with different numbers of defects |
|---|---|---|---|---|
| Release 3, a rollout | 2,965 | 0 | 1,506 | 224 (15%) |
| With queues, the same rollout | 1,402 | 0 | 632 | 129 (20%) |
| With queues, 15 nodes under faults and restores of HQ | 5,112 | 0 | 1,226 | 146 (12%) |

| Option | Why it does not end it |
|---|---|
| HQ reads one agent | At a failover the two totals meet. Keeping back a line's equal total does not help, since the plant's tally less the other lines' gives it |
| One agent tells odd tens and the other even ones | An hour's total meets the sum of its stretches. With one agent down, counts move by twenty |
| A queue for each agent that takes labels | It mends two senders. A late record or a rebuild still changes the order |
| The second agent repeats the first one's batches | Not while they cannot hear each other |

We first planned to have the agent that binds a label write its batch's number into the entry. That changes the log of labels, needs entries for the joining of rests, and gives each agent and each restart a rest of its own.
We also weighed a lease from HQ on the right to tell, which puts a failover into the path of every count, and forgets what was told with each leader.

## Taking turns

The second row was nearly right. It lacked the recorded fact. `gate.Totals` has, for each queue, the labels that may leave.

- Agent 1 works out the totals at 10, 30, 50 labels, and agent 2 those at 20, 40, 60. So no number has two authors, and that needs no agreement, lease or clock. A plant's only agent takes every turn.
- A total is saved before it leaves, in a file that a rebuild of the index leaves alone. It is never worked out again.
- The agents copy each other's record with the labels, and keep the fuller total. Both then tell the same, by tens.
- An hour gets a total only with more labels than the record has for its stretches. The agent first enters the hour empty, and waits to see that in the other's record, which then adds nothing to those stretches.
  While it cannot hear the other, it tells only totals that have a whole batch from after the join.

Any two totals of a queue are then the same, or ten labels or more apart. The test gives each label a class of its own, so that a report shows exactly which it has.

We tapped the same labs again. Release 3's row above was not run again.

| | Tallies sent | Not in tens | Distinct totals | Given with different numbers of defects |
|---|---|---|---|---|
| The rollout | 1,626 | 0 | 803 | 5 (0.6%) |
| Faults and restores | 5,977 | 0 | 1,342 | 25 (1.9%) |
| The same again | 6,033 | 0 | 1,324 | 4 (0.3%) |

We had expected none. But a tally sums several queues, such as two lines', or those with and without a second opinion. Each agent can be a batch ahead in a different one, and such totals differ by twenty labels.
The first row's five were sums of totals that the lines had told. The second's could not all be taken apart from the link alone, so for the third the agents also logged each total as they worked it out.
None of the 1,634 was worked out twice, and the four were sums of them.

The costs: a label leaves up to a second later, at the ledger's next tick. While one agent is down, up to 19 labels of a line's wave or a plant's five minutes wait, not 9. A plant's own holds use every label, as before.

## What stays impossible

An agent that cannot hear the other cannot tell whether that is dead. So it must let an hour's rests out, or HQ would hear nothing of a plant with few labels for as long as an agent is lost.
If the other is alive, has a label that this one lacks, and has told it with its five minutes, the hour's total and the sum of its stretches can differ by just such labels. Neither agent can know by itself, so [HQ now tells them](bugs/agents-that-are-apart-show-single-labels.md).

## A lost record

We first listed a plant that has lost every copy of the record as impossible too, since it cannot know what it has told. A model that had written none of the code saw that it need not know.

| Rule | Result |
|---|---|
| A total needs a whole batch of labels that *came* after the loss | Tried. Labs send their later labels again after a restore, and those look new: the first ten had 0 defects and then 1, in 3 of 3 runs |
| HQ returns its totals | Weighed. A leader keeps the lines' tallies only in memory, so HQ does not know all that has crossed the link |
| Labels of earlier parts never leave | Weighed. A running wave would lose all its evidence for good |
| A total needs a batch on parts that were *judged* after the loss | Weighed. Once one such total has left, the next may add only ten old labels. The difference of the two can then be compared with a lost total |
| **Each total with a label of an earlier part adds a batch on parts later than the loss and than all of the last total's** | Built. A property test sends old labels at random times, and fails without either half of the rule |

The record says when it was begun. A queue keeps the times of its earliest and its 30 latest labelled parts. Both are on the steady clock: by the wall clock, a new machine that is set back two days would keep all labels back for that long.

Each agent has its own beginning, and does not take the other's. The other may have been off while the lost totals left. For the same reason, an agent treats an hour from before the other's beginning as if it could not hear the other.
Backups now have the totals, so a restored plant repeats those. Its record still begins at the restore.

A model that had written none of the code found that a copied total kept the time of its author's steady clock. Each such clock keeps the error that its machine had at first.
So a new agent that had begun two hours behind waited two hours for a later part, and once the other was dead, the gate got no label. The agents now translate these times as they copy them.
A seed or a backup moves the agent's own steady clock, so a time that lies in the future also becomes the present. That rule alone would hold each total back by the labels' delay, and miss a clock that errs the other way.

An agent that finds the index of an earlier release takes its record to be complete. Those releases worked their totals out anew all the time, so there is nothing to protect. Our first test for that missed release 1's files, and its running rollout lost all 40 labels at HQ.

The cost: if every agent is new, late labels of stretches before that reach HQ only once their hour or day gains a batch on later parts, or never. A running wave's labels move by about twenty. The plant's own watch has every label.

A disk that is put back from an image looks like a restart. A checking model showed on the link that one such agent told another ten while the other was down. So until an agent has copied the other, its record begins at its start.

Two cases stay open. If no other agent has the later totals, beginning the record for good at every start would help, but would hide late labels after each power cut. So [the nodes remember](bugs/agent-from-an-image-shows-single-labels.md) how far an agent's record had come.
And, by reading, a restored machine whose clock is behind takes the backup's last parts for later ones, if every node has restarted too, so that nothing shows the error.

## A test that cut too early

`TestHQPoolsALossThatNoPlantCanProveAcrossLeadersAndCuts` failed once on two cores. It cut a plant as soon as status said that its line got labels. That comes from the agent's own count, while the total waits for the next tick.
With totals worked out only every 15 seconds, it failed in the same way. It now waits until HQ has heard the total, and passes with that delay too.
