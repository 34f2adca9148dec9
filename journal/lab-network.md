# The lab's network and processes

## The problem

The lab must shape and cut links between thousands of real processes, as an ordinary user, with no lab code in the roles.
Rollback time under a download depends on how a link queues, so a limit on each connection would flatter it.

## Links

| Option | Verdict |
|---|---|
| Network namespaces with netem | Not tried: they need privileges, or user namespaces that many machines turn off |
| A shaping dialer inside the roles | Not tried: a lab hook in production code |
| A forwarded port for each pair of processes | Not tried: machines advertise their addresses to each other, and the pairs are too many |
| An HTTP CONNECT proxy | Chosen: plants need proxy support anyway, and the URL's user name says who dials |

A queue stores no bytes, only the time at which its wire becomes free. A sender books about a millisecond of wire at once,
and sleeps until the backlog is no longer than the queue. A late timer therefore costs no throughput, and a small message
waits for the queue plus one segment of each download. The figures below come from the first version, untuned.

`go test -run '^$' -bench Link -benchtime 1x ./internal/lab/network` checks a link with four 3-second downloads and a 100 ms queue.
On a 32-core AMD EPYC virtual machine:

| Rate | Time over wire time | Longest wait of a small message |
|---|---|---|
| 20 Mbps | 1.000 | 104 ms |
| 100 Mbps | 1.000 | 105 ms |
| 1 Gbps | 1.000 | 102 ms |

A path over HQ's uplink and a plant's link books both at the same moment and takes the later result. Booking them in turn
would let one slow plant's backlog reserve the shared uplink's future. This was reasoned, not measured.

Each plant's LAN is a separate process, because a proxied connection takes two of a process's 20,000 open files.
Without `lab.lan` there is no such process. Every proxied connection passes `tunnel` as two sockets with both names known,
which is where a tap or a replay would go.

## Processes

One keeper process is the parent of all others. Pid files were the alternative, but a pid that is checked and then signalled
can be reused in between, and orphans stay zombies where nothing reaps them. A parent that reaps and signals under one lock has
neither problem. It reaps with one `wait4` loop, since os/exec blocks a thread for each child. The owner holds a pipe to the
keeper, and the kernel closes it however the owner ends.

Asking the kernel for free ports gives ephemeral ones, which any outgoing connection may take while a process is down.
So a lab claims blocks of 64 ports outside that range, by holding the UDP port of each block's first number.

## What failed

The first run of `lab bench rollback` with 24 plants and 3,000 nodes, on 32 cores shared with other work, gave no figure.
All nodes judged under 6 seconds after the first replica started, and the machine had about 22,500 threads in all. Under about 25,000 parts a second the CPUs saturated.
Parts piled up in the open-loop cameras until the benchmark's own process held 82 GB, and SIGTERM did not end it, as it waited
without a bound for the parts under way. The wrong guess was that a run with 480 nodes, which passed, predicted this one.
A benchmark now ends at its first breach, and waits at most 30 seconds for the traffic to drain.
