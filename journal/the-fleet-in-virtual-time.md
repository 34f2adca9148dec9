# The real fleet runs in virtual time

## Problem

About 290 end-to-end tests each started a lab of real processes. They took CI to 33 minutes, and they failed now and then on a
busy machine, [each for its own reason](finding-flaky-tests.md). No test of the real code could wait for hours, so the cut of
six hours ran only on the rules, without the wiring between them.

## What we did

The replicas, agents, nodes, links, stations and commands of a lab run as goroutines in one `testing/synctest` bubble.
`go doc ./internal/lab/virtual` says how to write such a test. The product has three seams: package `wire`, `clock.Simulate`
and a station's `Dial` option.

| Choice | Other option | Why |
|---|---|---|
| Only loopback is in memory. The lab's proxies and its keeper's protocol run on it unchanged | A network in memory with its own links and cuts, as in the first trial | Bandwidth, splits, one-way cuts, taps and replays came for nothing, and mean the same in both kinds of lab |
| Each test runs in a child process | One bubble after another | The seams and the log are global, and a shared zstd encoder keeps a channel of the first bubble. Children also run side by side |
| A goroutine's profiler label says whose socket or log line it is | A logger and a dialer passed through every role | That would have changed about 180 log calls. The cost is that `time.AfterFunc` loses the label, so tests that read logs stay on real processes |
| A kill copies the machine's folders, stops it, and puts the copies back | Just ending its context | A role that is asked to stop tidies up, which a killed one cannot |
| Only a server's writes wait for room | All writes do | The HTTP/2 client holds a mutex while it writes |

129 tests moved, each by three lines at its start. Helpers that ran a command or paused a process now go through the lab, and no assertion changed.

| Measured on four cores of a busy machine | Real processes | Virtual time |
|---|---|---|
| `TestOperatorSteersARollout` with the race detector, processor time | 24 s | 11 s |
| The same without it | | 1.6 s |
| The 129 tests without it, on four cores | | About 2 minutes |
| The cut of six hours, with nine machines and a part in 5 s on each line | 6 hours | 224 and 248 s of one core |

The profile is flat, so an idle fleet gets only about 100 virtual seconds from each real one. The cut of six hours is new, and runs without the race detector, which costs six times as much.

The 129 tests passed 17 rounds in a row, on several commits and mostly beside other people's tests. Two rounds had the race detector, and one had eight busy loops on eight shared cores.
In that one, our own limit of 400 s of real time ended five starved tests, which passed when we ran them again. We have not run 20 rounds beside 64 busy loops.

## What failed, and wrong guesses

- **Perfect clocks made a deadlock that real ones break.** With a fixed latency, two line mates asked each other for the turn at the same instant,
  both gave way, and did so again for ever. That is how we read the rule. The latency is now random, from 50 to 150 µs, and the test has passed since.
- **A real socket could have made a test pass.** A client that went round `wire` was refused by the kernel, as by a dead machine.
  The lab now holds its real ports open and silent, so such a client stops time, and fails the test.
- **Waiting for a freeze finds too few mutexes.** One that is held across a call stops time only when somebody else wants it. We built the tests once with a
  `sync.Mutex` that reported every hold during which virtual time passed. Over 160 tests that named one more lock of the product, `hq.server.reading`, which had frozen
  a test only once in five rounds. It and two others are now a `clock.Mutex`. The sweep of snapshots no longer waits for its lock, which we found by reading.
  The standard library's locks were held too, as in a TLS read, but nobody waited for one.
- **Two tests took it for granted that commands are slow.** `TestAnAgentThatIsCutOffFromItsPlantDoesNotSpeakForIt` asks an agent for a plan that is still on the link.
  Processes now take 50 ms to start. `TestARestoreBringsBackNoRevokedMachineAndNoRetiredKey` wipes HQ before a replacement has enrolled, since `awaitWhole` accepts the dead node's last report.
  Both stay on real processes, where the same races are possible.
- **Work takes no virtual time.** A simulated model without `judge_ms` has no time for a part, so a node cannot tell that a candidate is slower. The tests of lateness stay real.

## What stays on real processes

Chaos, at least one test of each promise, and all that needs a pause, a sick disk, a runner, a browser or an older release.

**Wrong wall clocks stay there too.** A bubble has one `time.Now`, without a monotonic reading. A clock for each machine would need a seam at about 150 calls
and in TLS, and a call that was forgotten would make a test pass wrongly. The lab's real processes get their wrong clocks from outside, so no call can escape.

## CI

The stages without real deadlines run at the lowest priority beside the packages' tests. We first let them go on beside the real labs too. One lab's threads stood still in that overlap, so the labs wait for them again.
The tests of runners and pictures run one at a time, and every lab used to wait for them. They now have two stages of their own.
The short chaos run shares the last row with the other two, and with the four tests that keep real deadlines. Every test that ran under the race detector still does.

One whole run, on 16 cores that other work shared, took 39 minutes. No run on 32 cores has been timed for this entry.

| Stages | Seconds |
|---|---|
| Yielding: the six hours, the virtual tests, the simulation, the statistics and the mutants | 748, 773, 795, 1,120 and 1,442 |
| First row: packages, runners and pictures | 1,119, 582 and 293 |
| Second row: the real labs | 875 |
| Last row: deadlines and the three chaos runs | 257, 209, 319 and 329 |

About 300 s of the packages' time was not spent in tests, and `-p` had limited the compiler to two packages at once. So that stage now compiles first, on every core.
We kept the limit of 16 labs at once. One lab and one test of HQ failed in that run with signs of starvation, so more would be a risk. The goal of 20 minutes is probably missed by a few.

## What a tester found

A model that had written none of this tested it.

- **The line mates' deadlock was the product's, and the jitter only hid it.** With a fixed latency of 50 µs, `TestSwapsGoOnWhenANodeAndThenItsAgentDieMidSwap` hung; with 100 µs every test passed.
  A line that has lost a node to a first load lets another try only while a third stays. Two that claimed the turn at once saw nobody stay, so both dropped their claims, saw cover, and claimed again.
  Release 5 has the same rule. On real machines it lasts only while the two are within one trip of each other, which we did not see. Now the earlier node keeps its claim.
  A longer pause for the later node would not do, since the rest after a slow round would swallow it. The rules' own simulation missed this, even with a fixed latency.
  By reading, two nodes can also give way in step while a third has judged no part with the new version. A test with both asking in the same instant then showed it. The earlier node now keeps its claim there too, as it does after a lost line mate.
- **Both timing races were the tests' own.** One asked the agents before the plan had reached either, and failed 10 of 20 runs with commands that start in 1 ms. The other failed 9 of 10 in virtual time.
  Each now waits for what it assumed. In the second one's unlucky order, HQ lists the new node a moment after the restore, and a new test keeps that order.
- **No test was eased.** Of the 129 moved tests, 88 are as in release 5, 40 differ only by new names, and one checks more. Each promise has at least six tests on real processes.
  The seven tests that cannot be built with the race detector are all new, and `tools/test` names each. One that it did not name would never run.
