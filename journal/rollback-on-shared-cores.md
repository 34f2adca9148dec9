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

## The second look: where the time went

`perf` over all processes, for the second after each of three rollbacks (375 nodes on 8 cores), gave about 7 ms of CPU for each node beyond its parts.
There was no hot spot because there were six warm ones. The times include `perf`'s own cost and cold caches.

| Work | ms a node | What we did |
|---|---|---|
| Three saves: the order, the plan, and the first verdict of the good version | 1.6 | One. A suspension and the switch that it causes wait for the plan's sync, or a second |
| Go's monitor thread, which wakes whenever the process does | 1.3 | Fewer wakings |
| The garbage collector | 0.7 | Less garbage, by the rows around it |
| Searching `PATH` for the JPEG decoder, in every poll | 0.7 | Gone |
| Freeing the bad model, before the next node's turn | 0.4 | A suspended version stays loaded until the plan |
| Reading the plan, and both agents' answers | 0.7 | A faster decoder, and an answer that has been overtaken is not decoded |
| Two signature checks for the order | 0.2 | Gone for orders from the node's own agents, which could sign one anyway |

Signatures had been our first suspect, and were the smallest item. The thaw's lock cost nothing, but its wait did: each part that a starved node held back
looked at the lock every 2 ms. It now sleeps until the hold ends. About 4 ms a node remain, half of them in three rounds of polls.

## Why the large labs collapsed

Not in the rollback. They failed in the rollout before it, or as traffic began. Four seconds of a rollout took each node 66 ms of CPU, a quarter of it in TLS handshakes.
Late parts make stations ask a second node, on a new connection, so the cameras took 9 cores in place of 3 and then ran out of open files.
The benchmark now sends a tenth of the parts during those moments, if more than 32 nodes share a core.

## Getting every switch ahead of every save

Even 4 ms are 190 ms on a core with 47 nodes, and the last switch waits behind most of that. Release 1 avoided this with its quiet time. We built two ways
that cost nothing where a node has its own core, and ran each in one lab on the same quiet machine. The hold is `e5353ad`. The yield was three lines in a throwaway build.

- **Yield:** after an order, the node calls `sched_yield` once.
- **Hold:** the agent keeps the plan from nodes that have switched for as long as others are switching, and at most 40 ms after the last did.

| Last bad verdict, ms | 1,500 nodes on 32 cores | 6 plants of 125 nodes, 4 cores each | Late of 15,600 in those |
|---|---|---|---|
| Neither | 1,141, then out of files | 65, 67, 159, 64 | 26 to 170 |
| Yield | 564, then out of files | 62, 62, 50, 59 | 194 to 509 |
| Hold | 562, 799 | 63, 67, 66, 73 | 108 to 176 |
| Both | 383, 133 | | |
| Release 1 | 93, 113, 82 | 48, 54, 59, 51 | 7 to 49 |

The hold is the quiet time under another name, and gains nothing with a machine for each plant, so we dropped it.

A second session, on a noisier host, gave 111, 78, 228, 83, 65, 79 and 242 ms in the six plants, 74, 79, 73, 129, 98 and 110 with the yield, and 54, 58 and 54 for release 1.
The host withheld 98, 8 and 19 s of CPU from those three labs, so the first is the least fair. The yield probably halves the worst run. But it meets the target no more than
the plain code does, it made more parts late in the first session, and it does nothing for a node with its own machine. We left it out. With 8 nodes a core, the plain code takes 36 to 42 ms.

## The lab's own priorities

31 nodes a core took 65 ms in those plants, and 47 a core took 1,141 ms in the lab. The difference was too large for the numbers. The lab ran its nodes at niceness 19, and the
profile of one slow rollback showed 6 of 32 cores idle. We think that Linux, which balances by weight, piled the light processes onto few cores.
At ordinary priority the next lab of 1,500 nodes finished with no part unjudged, in 167 and 536 ms. That is one lab, and release 1 still has its nodes at 19.
A lab of 3,000 gave no figure in the 70 s that we allowed it.

## `rollback --wait`

An agent has one exchange with HQ under way at a time, 50 ms apart, so the last node's confirmation could wait that long. When its whole plant has saved a plan,
an agent of a fleet of up to 24 plants now sends one exchange out of turn. We did not time that change alone. The plan also comes a round trip after the order,
since the order uses up the agent's poll on every replica. We left that: it is the 30 ms in which nodes that share cores can switch undisturbed.

## The faults

The quiet machine lacked `nft`, which ended its run of the faults without a result. The tool now looks for `nft` first. So these ran beside other work, at a load of 20 to 110.

| Last bad verdict, ms | Killed | Frozen | No majority | Firewall |
|---|---|---|---|---|
| 2 plants of 20 nodes, 12 cores each | 39, 30, 49 | 40, 32, 35 | 40, 35 | 3,663, 3,016 |
| 3 plants of 125 nodes, 4 cores each | 221, 93, 161, 160 | 78, 74, 71, 81 | 78, 99 | 4,322 |
| Release 1, 6 such plants, on the quiet machine | 78 | 344 | | |

A kill costs more than a freeze, and we have not profiled why. Every node wakes for the broken connection and logs it, and the kernel frees the agent's memory on the same cores.
A new leader also commits the plan within 50 ms, where a frozen one leaves the nodes 300 ms to switch in.
