# The gate at full size

## The question

Can 3,000 nodes at full traffic, on separate machines, take a model through the default waves and gate to the last wave, and roll it back as HQ's leader dies,
with no line stalled and every verdict checked? And does a rollback then take at most 100 ms, with or without the leader?

Release 3 could not. On 24 machines of four cores no promise of safety broke in 39 million verdicts, but lines stalled over a thousand times, for up to 44 s,
and no gated rollout reached its last wave. Rollbacks took 106 to 155 ms, and one 521.

One machine cannot answer it. 3,000 nodes and their cameras need about a hundred cores, so on 32 the figure would be the queue for a core.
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

## A second question

With four cores for a plant, lines still stalled whenever a wave first reached all of it, and the cores were then full. Real nodes share no cores.
Do the stalls end with eight for each plant? The gate with its whole soak runs on those, since four have already answered no.
