# What the round's fixes cost a rollback

Release 2 (`d0eb039`) and today's code ran in turn, three labs each, on a virtual machine of 32 AMD EPYC cores that ran nothing else, on a host with other tenants.
Nothing was tuned. Each figure is the time in ms from the start of the command to the last verdict of the bad version, and every run is given.

| `kestrel lab bench rollback` with | Release 2 | Release 3 | At |
|---|---|---|---|
| `--plants 3 --nodes 60 --runs 5` | 63 67 37 42 40; 54 36 39 36 53; 55 45 39 42 41 | 68 45 37 55 48; 52 39 45 37 37; 40 39 53 34 40 | `b4014dd` |
| `--plants 3 --nodes 60 --runs 2 --one-slot --load 300ms` | 2,461 2,358; 2,437 2,379; 2,467 2,429 | 2,392 2,643; 2,288 2,306; 2,460 2,546 | `b4014dd` |
| `--plants 12 --nodes 1500 --rate 4 --runs 3 --dir /dev/shm` | 116 2,424; 122 86 767; 126 86 123 | 363 178 96; 494 284 356; 260 217 187 | `8a6a5a6` |

With 60 nodes the two cannot be told apart: the medians are 42 and 40 ms, and 2,433 and 2,426. With 47 nodes a core, release 3 is slower at the median, 260 ms against 123, and release 2 has the two worst runs.
We did not look for the cause. Our own limit of 150 s ended release 2's first lab before its third run. No part went unjudged in any lab that ended.

## 1,500 nodes

Two earlier labs of this size had been ended while a node did not serve, and nobody knew whether it was slow or stuck. With a tenth of the parts, as above, all three labs of release 3 ran to their end:
every node took each of three versions and left it again, and about 46,000 verdicts a lab were checked. So no node was stuck in those.

With the full 40 parts a second, none of three labs of either build ended (release 3 at `17786bc`). In one of each the cameras' process used up its 20,000 open files, after a first rollback of 314 ms for release 2 and 536 for release 3.
In two of release 2 and one of release 3 the lab stopped answering, and we did not keep its logs. In release 3's other, a part timed out while the fleet started. [That machine is too small](rollback-on-shared-cores.md#1500-nodes-no-longer-fit-on-this-machine) for this load.
