# Large labs stall more on a shared disk than in memory

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** A lab of 1,500 nodes on one disk left 5,726 to 62,401 parts unjudged. The same lab in memory left none.

**Cause.** It is not fully known. We found nothing on a verdict's path that waits for a disk. [Earlier trials](../leads-on-the-lines.md#what-stalls-a-line-of-nodes-that-share-a-machine) showed that starved cores alone stall lines.

We ran `kestrel lab bench rollback --plants 4 --nodes 440 --runs 1` on four cores of a busy machine, and looked at the threads of 22 nodes about ten times a second. Each row is one run. Labs of over 500 nodes set `GOMAXPROCS=1`, so we tried that too.

| Folders | `GOMAXPROCS` | Late parts | Threads seen runnable | Seen waiting for a disk | Major page faults of all nodes |
|---|---|---|---|---|---|
| On disk | 1 | 13% | 1,036 | 3 | 0 |
| In memory | 1 | 3% | 890 | 0 | 0 |
| On disk | 2 | 19% | 1,376 | 8 | 0 |
| In memory | 2 | 2% | 826 | 0 | 0 |
| On disk | 2 | 29% | 1,542 | 6 | 0 |
| In memory | 2 | 3% | 824 | 0 | 0 |

No part went unjudged. With 120 or 250 nodes there was no steady difference.

So the difference repeats once the cores are nearly full, and the threads then wait for a core. Every wait for the disk was a sync or a positioned write, which no verdict makes. In the last pair, the nodes used 57 s of CPU on disk and 42 s in memory, but that run was also a quarter longer. We infer that the file system's work tips full cores over, and have not shown it. Our guess that a blocked call holds a node's only `GOMAXPROCS` slot was wrong, since two did no better.

**Fix.** None. We did not repeat the lab of 1,500 nodes.

**Test.** `TestNodesWhoseDisksHangGoOnJudgingAndFallBack` holds up every sync, positioned read or write, and call on a file's name for good. It passed with no change to the node, so it is a guard and does not show the stalls. It failed when we put a `stat` on a verdict's path.

Its first draft did hang a node. glibc reads `/sys/devices/system/cpu/online` in a new thread, and the tracer held that up too. That file is on no disk.
