# A rollout on a GPU

Models of 200 to 800 MB take 150 to 250 ms of CPU a part, so real nodes have GPUs, and kestrel had never run on one. Three things could go wrong there that a CPU does not show:
a second process that creates its context could stall the serving one, two versions could contend for the device, and a load that runs out of memory could take the serving model with it.

## Which runner

| Option | Outcome |
|---|---|
| `kestrel-onnx` with the CUDA provider | Not run. No CUDA build of ONNX Runtime was at hand on the machine |
| The PyTorch example | Chosen. Loads, turns, second opinions and rollbacks are the node's, and the same for every runner |

To make a candidate too large, another process takes all but 300 MB of the device's free memory. A model whose own forward pass asked for too much would have failed later, in the warm-up, and is less like a full device.

## Runs

`examples/pytorch/trial cuda`: one H200 with 16 cores, PyTorch 2.11, a ViT-B/16 of 345 MB with random weights, and one line of two nodes at 40 parts a second. Both nodes share the GPU, so it holds four models during the shadow.

| Commit | Called directly: median, p99 | Parts | Late or unjudged | A load | `rollback --wait` |
|---|---|---|---|---|---|
| fcdc35fb | 7.5, 10.4 ms | 5,733 | 0 | 10.7 to 14.3 s | 73 ms |
| 2f324d6e | 7.4, 10.0 ms | 4,499 | 0 | 11.2 to 12.1 s | 82 ms |

The first run reached its time limit while the large candidate was still crossing the lab's 100 Mbps link, so the trial now uses 1 Gbps.
In the second, that candidate failed with CUDA's "out of memory" on both nodes, the gate cancelled its rollout, and the line missed no part. Nothing in the product had to change.

## What this does not show

- The camera counts late parts only, so the node's own share of the 80 ms was not timed here.
- An H200 is far stronger than a node's GPU. A model that needs half of the deadline would contend with its shadow.
