# What the safety work cost the rollback

## The question

[Stop orders](stop-orders.md#what-it-costs) seemed to double the time of a rollback, but we had timed that on a machine at a load of 60 to 94.
So we ran `kestrel lab bench rollback` on 32 quiet cores (AMD EPYC, family 25), release 1 (`2263161`) and the new code in turn, three labs each.

## Every run

Milliseconds to the last bad verdict, with a semicolon between labs. The three small labs ran side by side under `taskset`, with `--idle 0s`, for at most 45 s.

| Fleet | Release 1 | New | New commit |
|---|---|---|---|
| 8 nodes, 12 cores | 33 29 22 29 23; 30 29 31 25 31; 30 31 50 25 30 | 15 14 23 28 19; 19 28 19 24 27; 32 32 19 14 15 | `746aa2d`, before a rebase |
| 125 nodes, 16 cores | 36 37 37 33 34; 34 36 37 35 32; 34 39 39 40 37 | 46 46 37 49 45; 55 59 58 54 45; 49 56 59 57 64 | the same |
| 125 nodes, 4 cores | 66 56 48 47 48; 63 66 52 46 51; 58 71 44 55 59 | 171 291 144 151; 160 191 130 200; 173 192 108; all three ran out of time | the same |
| 1,500 nodes, 32 cores | 106 75 80; 82 86 71; 85 80 79 | 908; 1,102 661 913; none | `2c47edf` |

"Twice as slow" was wrong both ways. With a core for each node the new code is faster, probably since the order does not wait for the commit.
With 8 nodes a core it takes 1.5 times as long, with 31 three times, and with 47 eleven times.

## 1,500 nodes no longer fit on this machine

Release 1's three labs each finished in 42 to 44 s, with 11% to 21% of parts late. Of ten labs of the new code:

- One finished, in 64 s and twice the CPU time, with 45% of parts late and 8% unjudged.
- Two were ended at 70 s, while they waited for some node to serve the candidate. The benchmark itself would wait five minutes.
  We do not know whether those nodes were slow or stuck.
- Two were ended at 44 s with no figure.
- Five failed because the process that plays the cameras used up its 20,000 open files, presumably on parts that waited for a verdict.

One of those five logged 621 times that a node had been frozen. A node that gets no core for a second takes that for a freeze, holds its parts
back and polls again, which may feed the overload. We have not tested that.

## What we found on the path

Before a node switches, a replica signs the order, and the agent and the node each check two signatures. No sync and no fellow copy comes first,
so there was nothing to move behind the switch.

The work after it has grown. A node saves and polls both agents for the order, does so again for the plan, and polls once more when it stamps the
new epoch. Release 1 had one such round, and put it off by its [quiet time](retreat-before-the-plan.md#the-hush). We take this for the cause, from
the code and from how the loss grows with the nodes on a core. A profile of 125 nodes through whole runs showed no hot spot.

One thing was plain waste. An agent counted each node's new stamp as a change to the whole plant, and looked at every held poll again: up to 125
times 125 looks for each plan. `746aa2d` ends that. **Its gain is within the noise.** With 125 nodes on 8 cores, twelve labs of one run each took
52 to 112 ms before it (median 71) and 56 to 113 ms after (median 64). With 1,500 nodes, none of three labs before it and four after it gave a figure.

## What we did not do

| Option | Why not |
|---|---|
| Bring the quiet time back | It serves only nodes that share cores, and delays every confirmation |
| Hold the order back for a moment, so that the plan usually comes alone | It saves a round on shared cores, but gives up the head start where each node has its own. Not built |

Still to be timed: a machine for each node, 24 plants, the runs with faults, and the leader's step at 30,000 nodes.
