# A runner's words at HQ, and logs in the plant

## The problem

A gate cancelled a rollout with "failed to load or run it". The cause, such as an opset that ONNX Runtime does not know, was in the log of one node, and
the engineer who had to mend the export sat at HQ. Yet a report had no free text, and that was the whole argument that no part id leaves a plant.

## What may cross the link

| Option | Why, or why not |
|---|---|
| A code for each kind of failure | The useful part is the operator's or the module's name, which no list has |
| The log's end, with known part ids taken out | It needs every id that the node ever saw, in every spelling, and leaves scores and times in |
| Words that two nodes agree on | One node of a line tries a version first, so a canary has one witness |
| Words only for a version that never ran on the node | It needs a record on disk, and does not help: a runner that keeps something can print it at any version's load |
| **Words only from a process that was given no part** | Built |

Each load has a new process, which gets the model and three frames of noise. A crash comes from one that may have seen parts, so HQ learns only its version.

That argument is whole for our own runtimes, which keep nothing between processes. A plant's own runner could: it is never told a part's id, but it might read a serial
number from a frame, save it, and mention it at its next start. To withhold all its words would leave PyTorch's users with nothing.

The first answer was to mask each word with a digit, and to tell runners' authors to be careful. A model that had written none of the code tried that on a lab, with a runner that reports on its last part at a load.
HQ showed `(serial QXKZ-TRWB) verdict REJECT crack`, and 150 bytes that stood for pixels, since grey levels from 65 to 122 are letters. An objection took another path, and was not masked at all: `AX-20931`, `score 0.97`.

No filter that passes unknown words can keep the promise. So such text now only chooses among 22 fixed phrases, such as "No module named 'torch'" and "out of memory", and the rest is in `plant logs`.
The same goes for what `kestrel-onnx` prints, since a plant may wrap it in a script. Its refusal comes through the protocol, and is still quoted whole.

## Latency, disk and processor

In the node's report they would have ended its grouping, since no two nodes say the same. They travel beside it, once in 30 s and at a failure. The cost at the leader was not measured.
A new leader takes a node's boot only from a report that names its own beacon, so the agent waits for that before it sends them again.
Latency is two steps of a coarse scale over at least 100 verdicts.

A successful load first ended any failure. A model that keeps crashing also keeps loading, so its crash would have come and gone in `node show`. A crash now stands until the node restarts.

## Logs

A node keeps the last 256 KiB of its log in memory, and an agent passes that on when asked. Reading systemd's journal would have kept the lines from before a restart,
but needs a group that can read every service's log, and gives nothing in a container. A file of our own would be one more writer on a disk that may be the fault.
The messages live under `internal/plant`, which HQ cannot import.
