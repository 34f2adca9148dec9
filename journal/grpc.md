# gRPC on the camera port

## The problem

Triton's tools and many station programs speak only gRPC, and others compress their requests. The camera port has no authentication, and a node
that runs out of memory inspects nothing. So HTTP requests share 256 MiB, however many arrive. gRPC had to fit into the same limit.

## Two designs

Both use the same generated messages and the same checks. Each row is one fresh node with a simulated model, called from Python's `grpcio`
on a busy 32-core machine. One run each.

| | connect-go v1.21.1, with its 64 MiB limit (`0543502`) | net/http and protobuf, reading through the port's limit (`2abbef3`) |
|---|---|---|
| Peak memory, idle | 27 MB | 27 MB |
| 32 frames of 60 MB at once | 3,870 MB, all judged | 800 MB; 15 judged, 17 sent to a mate |
| The same with gzip, 60 kB each on the wire | 2,040 MB | 691 MB |
| One 20 MB message of ten million empty inputs | 965 MB | 50 MB, refused |
| A 1 kB frame, median of 60 | 1.8 ms | 1.8 ms |
| A raw 15 MB frame through `tritonclient` | 77 ms | 76 ms (HTTP: 14 to 15 ms) |
| The same, already serialised | 42 ms | 35 ms |

We kept the second. A library reads and inflates each message into memory of its own before it calls us, and limits only one message at a
time. Wrapping it would have meant reading the prefix, inflating and measuring the message first, which leaves it only the two trailers to write.

The 800 MB is more than the 256 MiB held, because each frame's decoded copy is garbage until the next collection.

## What we got wrong

We took the size limit for a memory limit. Protobuf turns two bytes on the wire into a struct of about 100, so the port now walks a message and
adds up what decoding would cost before it decodes.

Most of a large frame's time is Python's own copying. A 4 MB flow-control window took the serialised call from 35 to 21 ms in one run, but lets 1,000
connections hold 4 GB, so the default stays, and the manual sends large raw frames to HTTP.

## The messages have names of their own

Go's protobuf refuses to link two packages that register one name. A station that imports `oip` may also import Triton's generated code, so ours
are declared under `kestrel.oip`, with only the fields that a node uses. The test with the stock client holds the field numbers.
