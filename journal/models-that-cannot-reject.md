# Finding a model that can never reject

## The problem

Testers, all models, published several models whose scores could not reach their thresholds. Each passed every defect unmarked, and a product's first version has no gate to catch that.
The check knew three ONNX operators, and nothing of other runtimes.

## Options

Only the last two were built. The others were ruled out by argument.

| Option | Against |
|---|---|
| Add `Clip` and `Tanh` to the list | The next export ends in `100 * sigmoid`, or `1 - x` |
| Object if no warm-up input is rejected | Sound classifiers pass noise |
| Probe with extreme inputs, and take a repeated highest value for a clamp | A count of blobs repeats too, normalised networks hardly move, and such inputs can crash a runner |
| **Interval arithmetic, back from the output** | It needs the graph. An unknown operator gives no bound, so it can miss, but it does not accuse a sound model |
| **Watch the values** | It finds only a second activation |

One rule, `checkReach`, compares the thresholds with a range. That comes from the ONNX file, from the runner's first answer, or from the values so far: while supposed logits have all been
between 0 and 1, and such values cannot reach the threshold, verdicts are marked. One value outside ends that until the next load, and a sound model gives one on any part of which it is sure.

## What is left

A clamp in the model of a runner that states no range goes unseen. So does a bound that lies in the weights, or that holds for only one of several outputs that were joined.
A node cannot tell those from a model that has yet to meet a defect. A challenge can.
