# One check for each load

**Problem.** A one-slot node's rollback took about twice the runtime's own load. It hashed the model before the load, and [again after it](bugs/model-changes-between-check-and-load.md).

| Option | Against |
|---|---|
| Hash during the load, and compare the files' times afterwards | It would cost no time. But a sound page can leave the cache after its hash, and the runner then reads a bad block from the disk |
| Serve at once, and hash meanwhile | Wrong verdicts |
| **Hash only after the load** | The runner is given bytes that may be damaged, so such a node learns of it one load later |

The check after the load is the only one that says what the runner read, so no verdict rests on the first. That one did keep damage from hanging a runner for ten minutes. A load that has taken 5 s
is therefore checked while it runs, and ended if its files are wrong.

In three alternate runs, release 3 took 2.30 to 2.43 s for 790 MB, and the new code 1.61 to 1.70. The runner's own load, timed after each run, varied from 0.97 to 1.41 s.
Against the median of those six, 1.13 s, the node is at 1.45, so the target of 1.3 is probably missed, although two of the three pairs meet it.

**A repair during the load.** A model that had written none of the code suspected that a runner could read damaged bytes, which another download then finds and repairs before the check. On processes
the repair did come mid-load, but the load began again: the step that orders a repair also ends the load. A count of repairs in the store was therefore written and dropped.
`TestALoadEndsOnceItsFilesNeedRepair` now holds that rule. Sixty starts on an ONNX model with a flipped bit, a zeroed block or a cut file all gave the sound model's score.
