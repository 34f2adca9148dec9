# A shadow that yields to verdicts: tried, and removed

**Problem.** A runner uses every core by default. Two models that each need most of the deadline therefore make each other late, and a candidate in shadow, which should cost a line nothing,
raised the serving version's median from 57 to 128 ms in a quick trial. [Pauses](lateness-on-the-node.md) bound that, but every part with a second opinion was still late.

| Option | Against |
|---|---|
| A lower priority for the second runner | Without privileges it cannot be raised again when that version comes to serve. Nor would we know how long it had waited, and the gate would cancel an equal model as late |
| Stop that runner with a signal while a verdict is due | The supervisor takes a stopped runner for a frozen one, and a GPU's work goes on |
| Every second opinion begins after its verdict | Two models of 43 ms on cores of their own both come in time today, and the second marks parts. In turn, it never would |
| **That, but only for a shadow, and only once verdicts were late** | A run of 20 side by side is needed now and then, to learn whether that still holds |

Only the last was built. The older version never yields to a candidate that serves: its marks are how a drop in recall gets labels. No shadow yields behind other parts either, or it would inherit
the serving version's queue, and the two would no longer be compared alike. The wait comes after the input is made, so that a slow decoding still counts against the candidate, and only the wait is taken off its time.

Spells lasted 3, 27 and then 200 runs. On paper a lasting shortage would make one verdict in 200 late, where pauses leave one in 16. The code is commit `a0538eda`.

| Late verdicts in three alternate runs, with two models of 40 ms on four cores, at 6 parts a second | Without | With |
|---|---|---|
| 250 parts, on an otherwise idle machine with five other labs; release 3 is the build without | 14%, 16%, 16% | 10%, 26%, 23% |
| 160 parts on a busy machine, once the verdict no longer waited for a shadow that yields | 54%, 88%, 18% | 93%, 32%, 18% |

The first row's medians of up to 71 ms suggest a flaw: the verdict still waited for the second opinion, which now always came near the deadline. The second row is mostly noise. So we saw no gain,
and yielding costs marks. We removed it, and the pauses remain the only remedy.

A next try needs quiet cores and thousands of parts, since the two designs differ little before the long spells begin. `BenchmarkVerdictsBesideALargeShadow` makes these runs.
