# Raw socket calls

## The problem

`perf` over all nodes of a lab at rest put 17% of their CPU in Go's monitor thread, and 2% more in waking it. The runtime lets that thread sleep
while a process is idle. Any ordinary system call wakes it, and it then sleeps in steps of 20 µs until the process is idle again. A node is idle
between parts, so each part paid for that. So did each reading of our clock, which `x/sys/unix` makes as an ordinary call.

## Options

| Option | Result |
|---|---|
| A timer slack for the lab's nodes | [Tried before](cheap-messages.md#what-failed). It changes the lab, and not the product |
| Fewer wakings | Done where they were needless: see [the cost of a rollout](what-a-rollout-costs.md). A part needs one |
| **Read and write the plant's sockets, and read the clock, with raw calls** | Chosen. They never block, so the scheduler need not know. Go's poller still does the waiting and the deadlines |

With 750 nodes on 32 quiet cores, a part took its node 0.72, 0.65 and 0.68 ms of CPU with ordinary socket calls, and 0.58, 0.56 and 0.55 with raw ones, in labs that alternated.
Both had the raw clock, which we did not time alone. The agents gained nothing that we could measure, since they write files all the time.

The monitor thread still takes an eighth of a node's CPU. Files and the collector wake it.

## What it costs

While that thread sleeps, nothing preempts a goroutine. It wakes at the next timer or ordinary call, and a node's runner is reached by ordinary calls.
So a message can wait for a frame's decoding, if every core is decoding one. We did not measure that. It is 70 lines for Linux, with one use of `unsafe`.
