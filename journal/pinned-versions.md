# Good is a fact about one line

## The problem

A plan listed the three newest good versions. A line that could not load three releases in a row, or was cut off through them, lost the version that it
was running from its plan, from its agents' disks and in the end from HQ. It went on judging until its next restart, and then judged nothing.

## Where the pin lives

| Option | Why, or why not |
|---|---|
| The node treats what it last ran as good, whatever the plan lists | Not built. It is the smallest change, but a node on a new disk knows nothing, and neither agents nor HQ would keep the files |
| HQ commits what each line runs, whenever that changes | Not built. It adds a history entry for each plant and release, and a stored fact that can be stale |
| Prune in a later change, once nodes have reported | Not built. Each promotion would be followed by epochs that nobody asked for, which breaks `--expect-epoch` |
| **Prune at the promotion, on evidence that comes with it** | Built. The leader passes along what each line's nodes serve and hold. No stored format changes: the list is just longer |

Without evidence nothing is dropped, so a rollback, a restore and a merge need no rule of their own. That needs a bound, or a line that is switched off
for a year pins fifty models. A line cannot move forward without HQ's answer, so what it runs is among the oldest in its list: HQ keeps the three newest
and the six oldest. Six is three newest, two pins and the candidate of the moment at which the line fell silent.

One node that is heard speaks for its line. Requiring all would let one dead node pin six models on every agent of its plant.

## On the node

Trying the good versions in order needed two things. A load on the way back earned no strike, so that a rollback never waited for a disk. A node on a new disk
therefore died for ever on a version that kills it. Such a load now earns a strike unless the version has worked there before, and waits at most 0.25 s for the disk.

The node also remembers which versions have worked on it. The newest good one on its disk may be one that it only downloaded while a mate failed on it,
and a rollback would have sent the whole line there at once.

## A version in two places

Rolling out the previous good version made nodes switch thousands of times a second: the version was the candidate and an old good one, and the node looked
it up as the old one. Leaving it out of the good list while it is a candidate would have been simpler, but a line that still runs it would lose it on a cut.
The node now remembers which of the two it serves. That fixed two-slot nodes, and passed the test on real processes. The simulation then found one-slot nodes
reloading for ever: they loaded the candidate, served it as an old good version while waiting for HQ's word, and left again for the newer one.
