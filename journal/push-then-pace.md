# Push the order, and pace what follows

## The problem

A rollback had become slower with each release. [Earlier profiles](rollback-on-shared-cores.md) put HQ and the link within a few ms of their limit, and the loss in the plant:
a node that has switched goes on to read the other agent's answer and then the plan, ahead of the nodes that have yet to switch. The floor is about 27 ms: 15 on the link, 9 to start the command and shake hands, and 3 to wake the nodes.

## The push

An agent encodes its new orders once, and writes them to every node's stream (`rpc/push.go`). The two agents begin at opposite ends. A node obeys in the stream's reader. The agent then answers no poll of such a node for 40 ms, and at most once in 200 ms.
Polls still carry every order, so a lost push costs only time. A stream that has missed a push gets all standing orders in the next, since their sequence matters. A full socket is passed over. Nodes of release 5 get no push and no pause.

With 125 nodes on eight cores of a machine at a load of 150 to 190, two labs of three rollbacks each, in turn:

| Variant | Last bad verdict, ms |
|---|---|
| No push | 201 108 107; 79 64 67 |
| Push, no pause | 97 333 107; 153 59 54 |
| Both | 57 59 92; 138 115 86 |

**That is noise, and shows no gain.** A prototype of the same design had gone from 74 to 35 ms in the plant, and gained nothing without the pause. It also put off the node's own logging, which we did not build.
The command's start takes 12 ms in 239 packages' `init`, of which none takes much over 1 ms, so we left it.

## Waking only for work

A node's profile is flat: 54% is `net/http` serving parts, of which judging is a seventh, and a quarter is Go's scheduler and monitor thread. The cost is waking with cold caches.
Context switches for one node, in `lab bench crowd` on quiet cores, one run each:

| Variant | For a part | In a second at rest |
|---|---|---|
| Release 5 | 14.8 | 57 |
| Chores on one beat (`clock/beat.go`), with this release's other changes | 12.3-12.9 | 42-46 |
| And one thread for each node | 7.1 | 27-29 |
| Target | 6 | 15 |

**Both targets are missed, and the larger gain is the lab's alone:** labs of over 50 nodes now set `GOMAXPROCS=1`, as those of over 500 did. A real node keeps all its cores, and pays for a second thread that looks for work.
On the busy machine the beat and the one thread took a node at rest from 46-54 to 21; we have no run of the beat alone. What is left at rest is the watch for freezes twice a second, two looks at the disk each second, and the line watch's calls.
We did not replace `net/http`, or move the comparison of warm-up scores, which asks each line mate every 5 s under real models, onto `node/line_feed.go`.

## The gate looks after each batch

The plant's gate looked once a second. It now also looks when labels have been counted, resting ten times as long as a look took. Its tests hold however often they are read. The prototype gained 50 to 300 ms; we did not time this one.

## 3,000 nodes on one machine: no figure

We tried three labs of 24 plants on a machine of 32 cores, and ended each after 90 s. Once that many processes ran, the host withheld 13 to 18 of the cores. In the one lab that left a log, the fleet took 83 s to start, and the time ended before its first rollback.
The floor says that it would not have fitted. 25,000 parts a second at about 0.55 ms take 14 cores for the nodes, and a profile of 100 nodes puts the cameras and agents at nine tenths as much again. That is 26 cores before any rollout.
Large labs now get their full traffic during rollouts, where they got a tenth.

## Not built

Transfer and hashing do not yet yield to verdicts. A thread of low priority inside the node is no way to do that: Go's collector stops the world, and would wait for that thread. It needs a child process, or a pause between chunks while a part is in hand.

## What a tester found

**Both rollback targets are missed.** We ran `kestrel lab bench rollback --dir /dev/shm` on 32 quiet cores, in turn with release 5. The host withheld under 3 s of a core in each lab.

| Lab | Build | Last bad verdict, ms | Late parts | A node's CPU, ms: a part; a rollout; a rollback | The lab's CPU, s |
|---|---|---|---|---|---|
| 6 plants, 750 nodes (target 50) | Release 5 | 164 76 70; 66 66 72 | 0 | 0.51-0.59; 28-41; 3.1-4.8 | 557; 443 |
| | This one | 74 77 72; 80 69 63 | 0 | 0.43-0.45; 21-29; 3.6-5.1 | 392; 376 |
| 12 plants, 1,500 nodes (target 100) | Release 5 | 373 291 300 | 34 of 417,322 | 0.55; 31-46; 2.6-4.1 | 1,076 |
| | This one | 190 152 212 | 46 of 346,823 | 0.46; 21-32; 4.5-4.9 | 935 |

With 750 nodes there is no gain: the medians are 71 and 73 ms. With 1,500 the time fell by over a third, in one lab each. These runs do not tell which change did that. No part went unjudged.
A rollback costs a node more CPU than before. The lab's CPU fell partly because its rollouts end sooner, so it sends fewer parts. We did not run release 1, against which that target is set.

**The push held** on real processes, beside release 5 under the same faults: lines frozen for 2 and 16 s, cut for 5 and 30 s, or restarted, and one or both agents frozen or killed. The last bad verdict came within 0.3 s of the fault's end in both.
So it did at each step of an upgrade, with only the old agent or only the new one answering.
