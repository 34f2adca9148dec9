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

## Stretches

Each agent dated parts by its own clock, so HQ could never mix two agents' stretches, and had to guess which of one's the other lacked. A stretch is now named by the earliest time in the part's records,
which is its node's. Every agent reads that alike, also on a new disk. HQ keeps the fuller tally of each stretch, and knows nothing of agents. The tally says separately when that was on the plant's clock.
We first took that date as it came. On real processes nothing counted twice, but a period jumped by 48 hours with whichever agent had spoken last, and the fleet's alarms go by those dates. HQ now takes the middle of the nodes' clock, the agent's and its own.

| Also weighed | Why not |
|---|---|
| HQ shifts each agent's stretches by the skew in its report | A wrong clock is usually set right later, and the old stretches keep their dates |
| Agents date parts by the median of their nodes' clocks | A wiped agent's median is that of the first node that it hears |
| HQ reads one agent, and replaces everything | A wiped agent knows only its retention, so HQ would lose the older figures |

The cost falls on plants whose nodes have wrong clocks, which status names. Their labels are spread over more stretches, and leave later. A node that is days ahead has opened today's stretches long ago,
so once a release has run for twice that long they may be hours or days, which blurs that plant's share of the fleet's alarm. No sum is wrong, and the plant's own watch goes by the agent's clock.

## Still open: two agents cut different tens

Each agent cuts batches in the order in which it counts labels. Where that differs, their totals at the same number of labels can differ by one label for another. Release 3 has this too.

It is common. We tapped the links of a lab of 13 nodes whose labels went to either agent at random, up to two seconds after the verdict, so that some may have overtaken their records at the other. These are single runs on a busy machine.

| | Tallies sent | Not in tens | Distinct totals | That the agents gave with different numbers of defects |
|---|---|---|---|---|
| Release 3, a rollout | 2,965 | 0 | 1,506 | 224 (15%) |
| Now, the same rollout | 1,402 | 0 | 632 | 129 (20%) |
| Now, 15 nodes under faults and restores of HQ | 5,112 | 0 | 1,226 | 146 (12%) |

| Option | Why it does not end it |
|---|---|
| HQ reads one agent | At a failover the two totals meet. Keeping back a line's equal total does not help, since the plant's tally less the other lines' gives it |
| One agent tells odd tens and the other even ones | An hour's total meets the sum of its stretches. With one agent down, counts move by twenty |
| A queue for each agent that takes labels | It mends two senders. A late record or a rebuild still changes the order |
| The second agent repeats the first one's batches | Not while they cannot hear each other |

What would end it is one more recorded fact: the agent that binds a label writes its batch's number into the entry, and any agent lets a batch out once it has counted all ten.
That changes the log of labels, and the joining of rests needs entries too. It is not built.
