# How a station fails over

**Problem.** A station has 80 ms for a verdict. A node that refuses costs almost nothing, but a frozen one costs the whole
deadline unless the station also asks a line mate. The same client drives the lab's traffic, at 24,000 parts/s from one process,
so its own delays end up in every measurement.

All runs below: 600 lines of 5 nodes at 40 parts/s, 1 kB images, 8 s, one run each, on a shared 32-core machine that was doing
other work. The nodes were 3,000 listeners that answer at once.

## Hedging needs a budget

The first version asked the next node whenever one had been silent for a quarter of the deadline, or 1.5 times the line's usual
time. I expected that adaptive delay to prevent a storm. It did not: the delay learns only from verdicts, and none came in time.

| Rule | Requests a part | Parts without a verdict |
|---|---|---|
| Hedge whenever a node is silent | 4.95 | 55,486 of 169,691 |
| One hedge for five parts after a burst, and 16 connections a line | 1.09 | 0 of 191,757 |

The stall from opening 3,000 connections set off hedges, which opened more connections, until the process ran out of file
descriptors. It had not recovered when the run ended. Both limits went in together, so their shares are not known.
Lines now also start 3 ms apart.

A request that loses the race is left to finish. Cancelling it closes an HTTP/1 connection, which adds cost just when the line is slow.

## A last round of refusals

Two one-slot nodes swap in turn, and the second leaves 10 to 50 ms after the first is back. On an overloaded machine a station asked the
first while it was out, stood still, asked the second while that was out, and gave up at its deadline: one part in 1,642, on a line that
never emptied. It now asks every node that refused once more. A pause between the turns would only have made this rarer, and every rollback slower.

## Not http.Transport

It keeps two goroutines for each connection. A profile showed a quarter of the CPU time in the garbage collector, scanning stacks.

| Connections | Cores | p99 in each 2 s after the first |
|---|---|---|
| `http.Transport` | 6.1 | 26, 29, 32 ms |
| A pool that does its I/O on the caller's goroutine, with `Request.Write` and `ReadResponse` | 4.0 | 14, 5, 11 ms |

The pool is about 100 lines, and cannot do TLS or proxies, neither of which the camera port has. Raising `GOGC` to 400 with
`GOMAXPROCS=8` brought `http.Transport` to 4.4 cores in another run, but left p99 at 15 to 76 ms.
