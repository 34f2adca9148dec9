# Cheap messages within a plant

## The problem

With 3,000 nodes on one 32-core machine, a rollback took 0.4 to 2 s, against 60 to 130 ms with a machine for each plant. We had put that down to the
machine. A profile of every process together (`perf`, 1,500 nodes on 16 cores) showed that it was mostly our own messages:

- While all nodes had a candidate and nothing changed, nodes and agents took 6.1 cores, against 2.3 at rest. The difference was polls and shipments
  of records, at about 0.6 ms of CPU at each end for a few hundred bytes.
- A camera's request to a node, over HTTP/1.1, cost 0.17 ms with the verdict included. An HTTP/2 call takes several frames, each a write
  and a hand-off between goroutines, and a process that is woken a few times a second runs all that on cold caches.
- A node drops both polls whenever its statement changes, which is some eight times in a swap.

[An earlier estimate](retreat-before-the-plan.md) had put HTTP/2 at a sixth of a burst and too little to replace. It had counted only the
samples in HTTP/2's own functions, and not the scheduling and system calls that they caused.

## Options

| Option | Result |
|---|---|
| HTTP/2 for all (`7907934`) | One connection to each agent, and a dropped poll costs a frame. The figures above. |
| HTTP/1.1 for all | Not built. Dropping a poll closes its connection, so each change of statement would cost two handshakes. |
| A datagram for the retreat | Not built. It needs its own keys and firewall rule, and would pass through the lab's cuts. |
| **Polls on a stream, the rest over HTTP/1.1** (`bf6535c`) | Chosen. A poll is one line of JSON on an upgraded connection, and the next one replaces it, so dropping one is free. |
| Shipments on a stream too | Not built. After the changes below they were about a tenth of the CPU. |

The stream is about 200 lines. WebSocket would have added framing and masking and left the same logic to write, and `net/rpc` cannot drop a call.
The second client for model bytes went away, along with the special path for tiny models.

## Sending fewer

| Change | How we knew | Effect |
|---|---|---|
| Each node ships on a beat of its own, and every 3 s once 120 of a plant's nodes have a candidate | A plan put all shipments into the same quarter of each second | With the stream, the 6.1 cores became about 4 |
| A node without parts ships a bare beacon every 10 s at most | With traffic on 5% of lines, those were a third of the nodes' CPU | About a tenth |
| A node that downloads or loads is not answered after every exchange with HQ | By reading: up to 20 polls a second on each agent | Reports going up during 100 MB to 200 nodes fell from 408 to 138 kB |
| Reports go up compressed | They were 4.3 MB in that delivery, which broke the limit of 1.02 copies | 408 kB; a link at rest fell from 34 to 9 kbit/s at 15,000 nodes |
| HQ spaces exchanges by 1 ms for each plant, and a watcher rests four times as long as its view took | The leader's busiest second took 1.4 cores at 15,000 nodes | 1.3 to 1.4. **No gain that we could measure.** Both stay as bounds. |

## Results

Worst and best of the rollbacks of 3,000 nodes on a 32-core machine that ran nothing else, three labs each. The first two rows alternated.

| Build | ms |
|---|---|
| `7907934` | 393 to 2,041 in 11 runs, and one lab stalled a line |
| With the stream and compression | 307 to 960 in two labs; 428 to 3,663 in one during which the host took 7% of the cores' time |
| With all of the above, on another such machine | 172 to 363 in 12 runs |

## What failed

- **Dropping the hush.** With messages cheap, we hoped that it could go. At 1,500 nodes on 16 cores a rollback then took 188 to 354 ms, against 70 to 105 with it.
- **Tuning the lab's scheduling.** Go's monitor thread took 15% of the nodes' CPU. A timer slack of 2 ms and batch scheduling for the nodes saved a tenth of all
  CPU, but gave 91 to 109 ms against 98 to 120. That would help no real fleet, so it was never committed.
- **Measuring beside other work.** The same build gave 0.4 to 3.1 s at 15,000 nodes while tests ran on the machine's other cores. There is a cliff: once
  telling every node takes longer than the hush, the first nodes' plans take the cores from the last nodes' retreats.
- **What HTTP/2 had done unasked.** Review found three losses. A panic in a stream's handler ended the process. Each idle connection to a peer that had rebooted
  failed one call. And with no pings, a trace waited for ever on a frozen agent. All three are fixed and tested.
