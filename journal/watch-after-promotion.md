# Pooling the plants after promotion

## The problem

Agents sent tallies only for running rollouts. From the promotion on, each of 24 plants had to prove a loss from its own labels, at a threshold
24 times higher than the fleet's, and HQ kept no figure of any version beyond its gates' decisions. Nobody could see that a line had no watch at all.

## What a plant sends

| Option | Why, or why not |
|---|---|
| The rollout's tallies, by line, for ever | 6,000 lines' tallies would change with every exchange of a fleet at rest. Lines have their watch in the plant, so HQ has no use for them |
| Counts by window of production | The right time axis for a plot, but a small plant's ten minutes can be a single label, and no total that leaves a plant carries a time |
| **One running total for each version, rollout and after together** | Built. It is a sum of totals that have each moved by ten. Late labels on the rollout's parts, which HQ used to drop at the promotion, count too |

The price is that the figures are by time of arrival. Only the last was built.

## Outliving the leader

A rollout's pool needs no saving: a new leader takes all tallies as one step. That does not carry over. After a good week, one step of everything
is overwhelmingly in the version's favour, and the start of a fall drowns in it. Only gamblers who join afterwards can win, so each change of leader
would start the clock again, and a plant that is cut off would be missing altogether. The leader therefore commits the totals and the detectors. A test
changes the leader every three minutes, where proof needs more than ten.

The same entry gives the figures over time: each replica subtracts the totals that it had. The totals are whole, so a lost entry loses only resolution.
It is in the state, so backups have it, but it raises neither the epoch nor the sequence number. Otherwise the history would gain an entry a
minute, and every advance that the gate had decided meanwhile would be refused.

A minute of 240 plants (9,600 tallies, 60 looks and one save) took 38 ms of a busy EPYC core, and the entry had 62 kB without classes (`BenchmarkLeader`).

## A line that a person chose

At first one line with an uncompared release ended the watch on that version for the whole fleet, because that line's rollout is in the plant's total, and its loss was accepted.
Leaving such rollouts out of the total would have emptied their charts. So the total says which part of it is accepted, and only the watch subtracts that.

## An agent that has forgotten

HQ keeps the fuller of the two agents' totals. Within a rollout that is enough. A version can serve for longer than records are kept, though, and an agent
that rebuilds its counts then has less for good. If its fellow dies, the watch is blind until it has caught up, which may take weeks, and saved
totals make that outlast the leader.

We first thought of starting again from the lower total. But the fellow may come back, and its weeks would then be counted twice. Following one agent at a time
needed four rules for when to switch, and lost a cut's counts if the followed agent died during it. What we built is the fuller total as before, and an offset
for an agent whose own total moves for 30 s while the plant's stands still. The offset is dropped when the agent has got most of it back.

## The queue

The queue was built to be blind to a disagreement's direction, but only its sorting had a test. The risk lay elsewhere: a small lab gives four labels to a line's ten
minutes, and a window in which one kind of disagreement has no label counts for nothing. We expected that to favour whichever version has more false rejects. It does
not: halving or doubling them moved the estimate by under 0.03 points. A real loss shows about 3% too large (8.34 points for 8.08, two standard errors). We did not
find out whether that is chance. It cannot feign a loss, and unweighted labels show 39.9.

Second looks take no fixed 5% of the lab, as first designed: they come first, since they are few and a loss is not proven without them. Their column in the file tells
an inspector who knows the rule that the first label was "defective". Mixing in decoys would hide that, but an even mix doubles the cost of second looks, and
the queue would have to remember how many it has handed out, or a page that shows one part at a time offers decoys for ever. It is not built; the docs tell the lab to hide the column.
