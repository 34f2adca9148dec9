# The end-to-end tests run three labs for each core

**Problem.** `go test ./...` must pass on two cores, and Go ends a package after ten minutes. With two labs at a time `e2e/` took 430 s,
and that was without its ONNX, Prometheus and most of its browser tests.

I expected the labs to be short of CPU. They were not: the two cores were about 30% busy once the other packages had ended. A lab mostly waits
for soaks, slow links and reports to age.

Each figure is one run of `taskset -c 30,31 go test -count=1 ./...` on a 32-core AMD EPYC virtual machine whose other cores were busy.

| Labs at once | Outside programs | `e2e/` | Whole command |
|---|---|---|---|
| 2 | few | 430 s | 442 s |
| 4 | all | 334 s | 346 s |
| 6 | all | 274 s | 316 s |
| **6, and two more tests run alone** | all | 286 and 331 s | 299 and 348 s |

The command uses 390 to 500 s of CPU, so two cores cannot go much below 200 s. Splitting `e2e/` into packages would give each its own ten
minutes, but it would save no time, and the rig would have to export all its methods.

## What overload found

The suite also ran under `-race` with 1.5 to 4 labs for each core, where the default is one.

- A station gave up on a line that never emptied: see [How a station fails over](station-failover.md).
- A plant's counts and HQ's gate race to roll back a bad model, and only the gate's reason named the recall. Now both do.
- The control room's 3,000 nodes live in the test process, and starved the other tests' cameras. The ONNX example's camera cannot tell
  a starved node from one that hangs. Both now run alone, as the demo does.
- At four labs for each core, a node once took over 500 ms to answer its line mate, and both left service while a third served.
  The [promises](../docs/promises.md) allow that, but the tests of `max_unavailable_per_line` do not, so they can fail on a machine that starved.

## The demo's timeouts

The demo excuses a part that ran out of time, since a newcomer's machine may be busy. At first only 15 s without a verdict ended that excuse, and a build
whose nodes all sat on their parts for 4 s after a swap passed. The demo now uses the tests' liveness calls (`traffic.Hangs`), and fails that build.
A limit on the share of timeouts would have been a test of speed.
