# Moving models as verified chunks

## The problem

A model of 200 MB to 4 GB must cross a 100 Mbps link once, and then reach up to 200 nodes. Downloads are killed half-way, sources
freeze or hold damaged copies, and links are cut. An earlier prototype (60 nodes, 100 MB, no TLS or faults) took 7.3 times the link's
wire time when one machine served every node, and 1.06 to 1.15 times when nodes passed chunks on as they arrived. So one store serves
every role, and serves a download while it is still under way.

Chunks have since been cut [by their content](chunking.md), nodes [relay them down a tree](relay-tree.md) and sync later.
Sources are now [taken in order](source-order.md), and a link is crossed in [many small requests](lossy-links.md).
Only the design below was built at first. The alternatives were set aside by reasoning, not by measurement.

## Choices

| Question | Chosen | Set aside, and why |
|---|---|---|
| Layout | Chunks are written into the model's real files | A folder of chunks: ONNX Runtime needs plain files, so each model would be written twice |
| What a partial download holds | Hash the files again at restart | A saved bitmap must be synced after the data to be true after a power cut. Hashing 4.4 GB took 2.8 s |
| Keeping the link full | One request for a whole run of chunks | A request a chunk needs a window to tune, and headers on every chunk |
| Chunk size | 256 KiB, with each length in the manifest | Larger ones add delay at each relay; the manifest of a 4.4 GB model is 1.5 MB as it is. The lengths leave room for content-defined cuts |
| Who vouches for chunk hashes | HQ cuts an upload itself, while it checks the whole-file hashes | Trusting the sender's list would let the digest and the index describe different bytes |
| A frozen relay or a waiting one | A waiting relay says so four times a second; 3 s of silence is a stall | A deadline for each chunk is too short at 1 Mbps or too long at 100 |
| Stores that list each other | Each stream names the stores behind it; the lowest id in a ring leaves | A timeout costs seconds at each start, and then both agents turn to HQ |
| Finding a better source | Small probes beside the running transfer | Reconnecting to find out loses the bytes in flight, and waits on frozen sources in turn |
| Syncing | In the background every 8 MiB, and everything before the seal | One sync at the end leaves the whole model to flush |
| A full disk | Refuse before the first chunk unless 32 MiB would be left | Filling the disk first wastes the link, and stops plans from being saved |

A download learns from a source's certificate whether it is an HQ replica. It never goes round a relay that is only waiting for the
link, and never leaves a working replica for a preferred one. The start of a chunk outlives a broken connection.

## Figures

`go test -run xxx -bench Delivery -benchtime 1x ./internal/store` at commit c2f9eac, on a 32-core AMD EPYC virtual machine that was busy with other work.
Three replicas, and two agents that each list the other and then HQ, with mutual TLS and fsync on, over the lab's shaped link with a
100 ms queue. Relays form a chain behind the second agent, on unshaped loopback. All stores are in one process.

| Link | Model | Relays | Last store, over wire time | TCP payload, over the model |
|---|---|---|---|---|
| 100 Mbps, 30 ms | 100 MiB | 0 | 1.019 to 1.021 (3 runs) | 1.002 |
| 100 Mbps, 120 ms | 100 MiB | 0 | 1.062 to 1.063 (3 runs) | 1.002 |
| 100 Mbps, 30 ms | 100 MiB | 20 | 1.022 to 1.075 (3 runs) | 1.002 |
| 1 Mbps, 120 ms | 10 MiB | 3 | 1.016 (1 run) | 1.010 |

The excess at 120 ms is about half a second, which matches the round trips of connecting and fetching the manifest. The lab's link is
a proxy, so it has no TCP slow start and no loss; a real link adds both.

One run with a 4.4 GB model over loopback: scan 5.3 s, receive 19 s, fetch 11 s, of which 7 ms came after the last chunk.

## What failed

The first rule for slow sources tried every other replica, and tried again when its memory of their rates ran out. At 1 Mbps every
replica looks slow, and each trial throws away the bytes in flight: the payload was 1.022 times the model. Now a second replica that is
about as slow as the first puts the blame on the link, and the trials end.

## Known weak spots

- "Slow" is a fixed rate: under 8 MB/s within a plant, and under 1 MB/s from HQ. A relay at 9 MB/s behind a faster link keeps its readers.
- A source that has never been tried is simply used, so each frozen one ahead of a working one costs 3 s once in a download.
- A full disk is tested by failing the store's own write and free-space calls, not on a full file system. No test here cuts real power.
