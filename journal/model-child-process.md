# Each real model runs in a child process

## The problem

ONNX Runtime is a C++ library. Inside the node it would bring cgo into `kestrel`, a crash in an operator would take the fallback
model down too, and a call that hangs could not be ended. The node must also load 800 MB beside a model that has 80 ms for each part.

## What goes where

| Option | For | Against |
|---|---|---|
| The library inside the node | No copy of the tensor | All of the above. Not built |
| A child that gets the station's request and gives the verdict | The node knows nothing of images | Every further runner must repeat decoding, scaling, thresholds and the NaN rule, and may get them wrong. Not built |
| **A child that turns one tensor into another** | A runner is about a hundred lines, and the rules are tested once, without ONNX | The tensor crosses a socket, and both loaded versions decode the same picture |

Sending a 602 kB tensor and getting the answer costs [a fraction of a millisecond](#figures), so shared
memory was not tried. The second decoding of a large JPEG was the greater cost, until [versions came to share one](camera-frames.md).

The protocol has its own socket because native libraries print on stdout. There is one part in flight, which makes "no answer"
well defined and leaves the cores to the model's own threads.

## Loading at low priority

An unprivileged thread cannot raise its priority again, so the process cannot be lowered for the load. Lowering only the loading
thread is not enough either: ONNX Runtime starts its inference threads from that thread, and they inherit its niceness for good
(tried: the four threads ended at 0, 10, 10 and 10).
The library has a hook for creating threads, but the Go binding does not expose it.

So the loading thread names itself, and is lowered once the expected number of threads has inherited that name. If a later ONNX
Runtime works otherwise, the load keeps normal priority, and `TestONNXLoadsAtLowPriorityAndInfersAtNormal` fails.

Verdicts of a 100 MB model beside loads of 800 MB, on two cores of a shared machine, two runs of eight loads each. At rest the 99th
percentile was 8.6 to 11.2 ms.

| Niceness of the load | 99th percentile | Longest |
|---|---|---|
| 0 | 16.2, 13.2 ms | 27.7, 17.6 ms |
| 10 | 19.5, 14.8 ms | 22.8, 17.1 ms |
| 19 | 13.9, 13.7 ms | 17.4, 14.6 ms |

We expected a clear gain, and these runs show none beyond their noise: the load is one thread, and the serving model leaves most of
two cores free. A node whose cores are full was not measured. The choice of 10 rests on the scheduler's weights instead. It yields
nine tenths of a contested core, whereas 19 would make a node that must reload its only model wait some seventy times as long
beside other busy software.

## Telling a hang from a slow machine

The node's limit of 5 s for one part would cost a line with one node 200 parts. A short limit on the wall clock would kill healthy
runners whenever the machine is starved or paused, and each such kill counts against the version and adds a load.

Once an answer is 20 ms late, the node reads the runner's threads in `/proc` every 20 ms, and counts only the runner's own time: asleep,
frozen or computing, but not waiting for a processor or a disk. It allows 150 ms plus ten times the longest recent answer. In one
run of the end-to-end test, the fallback answered the part 201 ms after it was sent to a frozen runner, and 11 ms after it was sent
to a killed one. A model that usually answers at once, and now and then computes for a fifth of a second, will be taken for hung.

Parts wait at most 1 s for their turn. Without that bound, plain overload would run into the 5 s limit and unload a healthy model.

That weakness turned out to stop whole lines, and [these limits were replaced](one-frame-many-nodes.md).

## Found on the way

- We assumed that conda-forge's `libonnxruntime.so.1` could be copied alone. On Debian 12 it fails for want of `CXXABI_1.3.15`, so its
  `libstdc++` travels with it, and the runner follows a link to the library before it opens it.
- The binding copies an FP16 output as if each element were one byte (seen in its source, v1.27.0), so publishing refuses such outputs.
- The example's worse model never saw a pit and still finds 81% of them. The gate rolled it back in shadow, 13 s after its start on one
  line of 40 parts a second.

## Figures

On two cores (`taskset`) of a 32-core AMD EPYC virtual machine that other work shared, with
`go test ./e2e -run '^$' -bench ONNX`. Times run from the node's call of the model to its verdict, so they leave out HTTP.

| Verdict | Median | 99th percentile | Longest |
|---|---|---|---|
| The example's `v2`, from a PNG | 0.12 ms | 0.63 ms | 9 ms |
| A 3×224×224 `FP32` tensor (602 kB) and a model that does nothing: the cost of the child process | 0.27 ms | 0.64 ms | 3 ms |
| A 100 MB model with four threads, every 25 ms | 4.9 ms | 8.6 ms | 12 ms |
| The same while an 800 MB model is loaded and unloaded, about once a second | 5.2 ms | 15 ms | 23 ms |

Each row is three runs: the middle value of each percentile, and the longest time of all.

Turning a JPEG into a 3×224×224 input takes 1.8 ms from 224×224 pixels and 33 ms from 1280×1024
(`go test ./internal/node/runtime -run '^$' -bench Picture`).
