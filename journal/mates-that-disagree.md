# Line mates that disagree

## The problem

The example's model, quantized to 8 bits, scored one defective plate 0.84 on a processor with VNNI and 0.40 on one without, which passed it. Exact sums mended that cause.
A GPU, a driver or a runner's build can do the same, and nothing would have said so.

## Options

| Option | Why, or why not |
|---|---|
| Scores recorded at publishing | The publisher's machine may have no runner, and older versions have none |
| Mates exchange real frames after a load | The best inputs, but they cost turns of a serving model, and a line that stands still has none |
| A hash of the output | Sound GPUs differ in the last bits |
| **The scores of the three warm-ups** | Chosen. No further inference, and nothing is stored |

Each node asks its mates every 5 s, and not once after its load, so the warning ends by itself when the odd mate goes. It only warns: on a line of two nothing shows which is right, and to mark both would send every part to inspectors.

Release 5 [marks such verdicts after all](bugs/an-outvoted-node-passes-unmarked.md).

## The inputs matter

The first draft passed its own test, and missed the very fault that it was built for. That showed only with release 3's runner on an emulated Haswell.

| Input | With VNNI | Without |
|---|---|---|
| Noise from 0 to 1, the warm-up's old input | 0.173 | 0.169 |
| Fainter noise, or a ramp, in that range | 0.067 | 0.067 |
| Noise over the picture's whole range, here -4 to 4 | 1.000 | 1.000 |
| **A bright frame in that range** | 0.592 | 0.137 |
| **A ramp from white to black** | 0.910 | 0.878 |

Sums overflow only on large values, and strong noise saturates the score. The last two were chosen with this one model in view, so they show that the check can work, and not that it always will.
A model that takes prepared tensors has no known range, and gets values from 0 to 1. No GPU was tried, so the tolerance of 0.01 plus 1% rests on the step of 16-bit floats.

## What a tester found

A model that had written none of the code gave one node of two a runner whose defect scores were a tenth of its mate's. Status named that for a plain model, and for none of these:

| Model | Why | Now |
|---|---|---|
| It has a class for the background | The highest score was the background's | Classes that never reject are left out |
| It takes `FP16` or `INT8`, as on a GPU or when quantized | All three inputs were zeros | The first two have the textures. The last stays, since a load fails if the model refuses it |

Whole numbers of 16 bits and more still get zeros, since they may be indexes or sizes. A runner that refuses one of the first two inputs on one node only was also named until its next load, because a refusal counted as a score of 0. We first kept that as a difference. But one refusal may be chance, and passes no defect, so such an input is now left out.
Two nodes beside one of release 3 raised no warning.
