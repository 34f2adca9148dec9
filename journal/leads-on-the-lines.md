# Leads on the lines

Testers and fixers, all models, left these from reading the code. Those that showed have entries in [bugs](bugs): stopped trays, a long load, a permission to stop, a retired node under a hold, a parked name's rest, and a rollback in a product's own tray.

## Refuted

| Lead | How it was settled |
|---|---|
| A node left the target of `rollback --to` 51 ms after it had reached it | In a test of the rules it stays under a later plan, and moves at once if that plan offers the version that is still loaded (`TestOnlyALaterOfferTakesANodeOffTheTargetOfARollback`). Such a rollout's entry would not name the target. `TestReleases` checks every other move. The run's history is gone, so that it had such a rollout is inferred |
| A line of two stays on a withdrawn version after one crash in the fallback's first load | Only while the crashed machine stays down. Once it is back, both fall back ("a line's last node tries the fallback unless that may have killed its mate", in `TestLines`). The last node cannot tell a power cut from a load that kills, and a swap must be refused rather than empty a line, so this stays a limit |
| A stand-in from behind the baseline gives unmarked verdicts | Every stand-in's verdict is marked (`TestAPassIsMarkedIfAnotherVersionFailedOnThePart`) |

Two cost no verdict and give no wrong one, by reading only. A node from an old disk keeps a former product's slot from a candidate for a minute of production. And `fleet apply` has checked slots since [a file took some away](bugs/fewer-slots-stop-a-camera.md), and counts only the nodes that remain, so it also refuses a retirement that leaves too few.

## What stalls a line of nodes that share a machine

**Disks.** We delayed each call on a file's name, each sync, and each positioned read or write by 0.3 s on three nodes, with `strace`, through a whole rollout and its rollback. Four runs delayed about 1,450 calls each, and left none of 13,174 parts unjudged. The longest gap between two verdicts was under 0.09 s, but for one of 0.28 s on the line of one-slot nodes, which did not recur. We also read the locks that a verdict takes, and found none held over I/O. Plain reads and writes, and page faults, were not delayed. One lead is neither shown nor refuted: `onnxfile.Read` maps a model in the node itself, so a page fault on a hung disk could hold up the garbage collector, and with it every verdict. The runner has just read that file, so its pages would have to be evicted in between.

With real runners, [a slow disk did stop verdicts](bugs/runners-start-on-a-slow-disk-stops-verdicts.md). The large labs had simulated models, so that was not their cause. One lead is left: a node maps an ONNX file after its runner has read it, and a page that has left the cache by then could hold up a collection in the same way.

**Cores.** 125 nodes had their folders in memory, and took a version under 2,500 parts a second for 20 s. Other work kept the whole machine busy, so no row had cores to spare. The times are the sums of the nodes' threads, from `schedstat`.

| Cores | Stalls | Unjudged parts of 49,900 | Ran | Waited for a core |
|---|---|---|---|---|
| 3 | 4 | 2 | 25 s | 4,033 s |
| 1 | 136 | 7,301 | 21 s | 6,224 s |
| 3 again | 35 | 214 | 24 s | 4,539 s |

So lines stall with no disk at all, and more as their nodes wait longer for a core. We did not repeat the lab of 1,500 nodes, and have not shown why it did worse on a disk than in memory.

## Checks, and how each was seen to fail

| Check | What we broke | What it said |
|---|---|---|
| `TestRepeatingTrays`: a name with a slot misses no part | A name that comes back is not running | A part of b had no verdict |
| The same: a stand-in marks | No mark after a version has failed on parts | b1 judges in the place of b2, without reinspect |
| The same: beside a broken name, rollbacks end | Nothing: it found [a bug](bugs/hung-load-holds-up-a-peers-rollback.md). Also: an overdue load keeps its place | Not within five minutes |
| Chaos: a repeated tray finds its slot | Names are parked after 3 s | 18 parts had no serving node |
| Chaos: a stand-in's pass is marked | The node does not mark it | Four nodes passed it without a mark |
| Chaos: a name that never loads gets no verdict | Another name's model takes its parts | It judged a part of broken with bore-v1 |
| A node that goes back to a lower epoch marks | No mark before it has caught up | Three minutes of random schedules missed it, so it got a scenario in `TestLines`, which fails at once |
| A freeze keeps no node behind its line | No lease for a taken release | At seed 4 |
| No node leaves a rollback's target | It moves on from a chosen release | At seed 76, beyond the 40 that run by default |

Chaos also asks for a name that never loads, throughout its closing act. That begins only once a node has reported the failed load, and the check wants a changeover on that node afterwards. It has no limit of time, so a slow machine cannot fail it.
