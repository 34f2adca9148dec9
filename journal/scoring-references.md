# Who scores a line's references, and who keeps the answers

**Problem.** The gate needs pairs: what the candidate and the incumbent say of the same image. The obvious way is for a node with both loaded to run through the set.
That fails on a one-slot node, which never has both. It also repeats the incumbent's work in every rollout, on the model whose time is scarcest. And if every node of a line
does it, one image that crashes a model crashes them all.

## The unit of work is one version's answer to one image

The agent keeps a sheet of answers for each line and model, and makes the pairs. The alternatives were weighed and not built.

| Choice | Instead of | Why |
|---|---|---|
| The agent hands out small tasks | Nodes splitting the set by their place in the roster | That needs agreement on who is alive and has which version. The agent also sees which images a dead node had |
| One node at a time for each version | All nodes sharing | Sharing would divide the time by the nodes, but a folder of bad images would take them together. A loss shows after about 300 images, so the time of a decision hardly needs it |
| Sheets merge, and agents copy each other's | Nodes reporting to both | An agent that was dead or wiped catches up with no scoring, which a swapped one-slot line could not repeat |
| Sheets outlast the rollout, and live verdicts count | Scoring both versions each time | The serving model then scores only what is new to it |

A one-slot line follows with no further mechanism: its mates score the incumbent while they serve, and the first swapped node scores the candidate. A line of one one-slot node takes
no part in any rollout, so it has nothing to score with.

## The hold is on the node

HQ holds a wave while a line scores, but cannot for a wave that a file starts without shadow, and it is a round trip late. So the agent's answer to a poll names the candidate that may not start,
beside HQ's confirmation, and the node needs both. The agent weighs a new candidate before that answer leaves. Had it done so on its timer, a node could have served in the second before.

## Faults found by reading, after the tests had passed

- The two versions went through the set in the same order on two nodes, so a bad image could reach both at once. The serving incumbent now takes only what a loaded candidate has survived.
- A one-slot node stayed out of service for the whole scoring, even if its mates died meanwhile. It now renews its leave with each task, and only while a mate is free.
- Its mates kept asking for their own turn, which marked them as leaving, so none would have counted as free. The agent now tells them that the candidate is being scored.

## What it reached

By hand, with default settings on 48 nodes: a model at 0.90 on one line that is no canary was withdrawn 6 s after that line had loaded it, on 286 images, and 69 s after the command. The first wave's
minute is most of that. The ONNX example took 2 s. Neither gave a verdict.

A failure to read an image is kept like any answer. If its cause was on the node, such as a missing JPEG helper, that model does not try the image again.
