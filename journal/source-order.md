# Sources in order

## The problem

A download probed its other sources beside the running transfer, shunned slow ones for doubling times, and passed a chain of
store ids down each stream to find rings. That was nine durations, and 460 lines to choose a source. The owners already list
their sources best first, and already know who is alive.

## What replaced it

| Before | Now |
|---|---|
| Probes, and a return to a better source that works again | The first source that has not failed in this pass. One that is newly listed above the present one is tried at once |
| Shunning, with doubling times | A source that has failed is not tried until all have |
| Chains of ids, and the lowest id leaves a ring | A store waits only for a source that its owner expects to fetch the model: an earlier node, an agent, or the agent that leads. Any other gives what it has and ends |
| Replicas raced each other for a model | They go through the list too |
| A certificate showed that a source is across the link | The owner says so |

Choosing now takes about 260 lines and five durations, derived from two.

## What was kept, and why

- **Wait frames.** Without them a relay behind a slow link looks frozen, and all its readers would crowd onto the agents.
- **Patience that doubles**, twice. A source on a slow disk would otherwise never get to its first byte.
- **A second rate, an eighth of the first, where the link is involved.** At one rate of 8 MB/s, every link under 64 Mbps would leave
  the leader, and an agent would fetch a second copy from HQ in place of a node that gives 7 MB/s. At 1 MB/s, a relay on a
  10 Mbps port would keep its subtree.
- **A second slow source is kept** unless it is half as fast as the last. Otherwise a slow link or a busy node goes round its list for ever.
- **The call for an offer, and the padding of wait frames.** Only release 1 uses them. A node of that release whose source has
  failed once asks for an offer before it tries again, so during an upgrade it would never finish its download.

One thing is new: a relay that has yet to get the manifest answers 425, and is asked again. Its readers used to wander off and
come back by probing.

## What it costs

- A frozen replica costs a publish 3 s if it stands before the holder in another's list. The race cost nothing.
- A node that has left its parent stays with its neighbour until that fails too.
- An agent that fails to read a model from the other for 3 s, while the two still hear each other, fetches the rest from HQ.
