# Tests that failed on a busy machine

Release 1 shipped with two open questions: rare failures of `e2e/` at four to six labs a core under `-race`, and one hang of the command
line's tests. Nobody kept the logs of either. What follows is what the code and the commits allow one to say, and no more.

## The end-to-end failures

A lab is a dozen processes, so at that load each waits for a core for hundreds of milliseconds. Any rule that read such a wait as a fault could fail a test.
These are the ones that we know of:

| Rule | Evidence | Now |
|---|---|---|
| A runner with no answer after 5 s by the clock, or after 150 ms and ten usual times of its own, was hung | A freeze of 6 s withdrew a healthy model, and a frame of 0.4 s emptied a line | [Only its own time counts, and at least 5 s](one-frame-many-nodes.md) |
| Lateness withdrew a candidate, whatever the incumbent's was | `6bb8cc7` took lateness out of a test for this reason | [Both are timed on the same parts](lateness-on-the-node.md) |
| Hedging kept a line that was near capacity above it | 319 of 320 parts late on nodes that were 87% busy | 6 of 320 |
| A replica that took 3 s to answer a probe could not store a model | Failed a publish in a test, at a load of 110 on 32 cores | Mended in `2bb04f7` |
| A mate that takes over 500 ms to answer counts as gone | [Seen once](labs-side-by-side.md), at four labs a core | Unchanged. The promises allow it, and the tests of `max_unavailable_per_line` do not |

The first four were faults of the product that a real plant could meet. Which of the five caused the old failures cannot be known.

While release 2 was built, the whole suite ran 14 times on 32 cores, at loads from 12 to 127. Most tests that failed did so in several runs
in a row, from a change of behaviour until its test was adapted, which is not how starvation looks. That is no proof of absence: the busiest of those
runs had four waiting threads a core, which is less than four labs a core, and that load has not been run again.

## Failures with no fix

With the race detector and other work on the same 32 cores, these failed, and passed on a quiet machine with no change to the system. We suspect
starvation, and have not shown it. Treat each as a fault that is still there.

| Test | Load | What it saw |
|---|---|---|
| Six tests of `internal/hq`, one in each of seven runs | 96 to 230 | A change's outcome was unknown, or a replica heard no other. `ab07b22` fails likewise. CI now runs eight of them at a time, which avoids it and mends nothing |
| `TestONNXExampleRollsOutTheBetterModelAndRollsBackTheWorse`, once | 230 | 3,214 of 10,637 parts had no verdict. It began as the nodes took a new candidate, so scoring references may have a share |
| `TestPlantThatHasForgottenPartsSaysSo`, once | 230 | A trace named a gap for a node that it could not reach. That is right for a node that takes over 4 s. The package's tests now ask again if a trace has waited that long for a node that has no fault |

## The ONNX example's unjudged parts

References are not needed for it. Each row is one run of the test under `-race`, on a machine of 32 cores with a load of 120 to 210.

| The test's processes | References | Unjudged |
|---|---|---|
| On any core | Collected | 0 of 6,907 |
| All stopped for 3 s, twelve times, 4 s apart | Collected | 0 of 7,494 |
| On one core, shared with that load | Collected | 10,520 of 10,557 |
| The same | `none` | 10,135 of 10,465 |

So the test outlasts stalls, and fails when 100 pictures a second need more processor than there is. Its rate stays as it is. In both starved runs the
line judged next to nothing once it was behind, and not a share of the parts. The camera was on the same core; we did not find out whether nodes with cores of their own do that too.

The test has its files' own gate again, with lateness. So it passed five times of five without the race detector, at loads of about 80 to 200, and once with it.

## The tests of `internal/hq`, looked into

The package takes about 500 CPU-seconds under the race detector, of which the profile gives 44% to the detector itself and 10% to TLS handshakes, and shows no busy loop.
Each test runs three replicas, and one process ran 32 tests at once. HQ gives a call 10 s, and then rightly answers that the outcome is unknown, which the tests take for a failure.

| Run, all with `-race`, on a machine with a load of 100 to 200 from other work | Result |
|---|---|
| 32 at once, pinned to two cores | The first failure ended the process: a publish got 507, "a majority of replicas cannot store the model: hq/1 does not answer" |
| 8 at once, not pinned | All passed |
| After the fix below: each test in a process of its own, 16 at once, pinned to four cores | 80 of 81 passed |

The first was a fault of the product. A peer that failed to answer counted as slow only if the call's own deadline had passed, and as unable to store if, say, its handshake timed out. The leader has just heard
a majority, so a silent majority now always means "ask again" (`TestSlowReplicasMakeAPublisherAskAgain`). We did not see which error that run had.
The one of 81 was a fault of its test, which did not allow for "unknown" on a kept connection to a stopped replica.

So one cause is found and mended, and the rest did not come back. The logs of the six old failures were not kept, so we cannot show that they had this cause. CI still runs eight at a time.

## The hang

The tests of that time had two waits without a bound. `rollout wait` and `rollback --wait` have none by design, and `httptest.Server.Close` waits for handlers,
one of which plays a frozen agent. The helper also closed a "dead" replica's port before it opened the next, so both could get one number. `779c981` removed all
three, without knowing which it was.

We built that commit's parent, and ran the three tests that have those waits in four processes at once on a busy machine, 22 times in each. None took over 3.4 s.
(One failed each time, on a message's wording that the next commit mends, and so never reached its last case.) Sixty runs of today's package under `-race` on two
contended cores did not hang either. So the cause is unproven. A recurrence would now end after two minutes, and print the command and its output.

## The README's command on two cores

I (a model) ran `go test -timeout 30m ./...` once under `taskset` on two cores, which a busy machine's other work could use too. It took 34 minutes, and 53 of processor time. Every package passed but `e2e`,
which ran out of time with only browser tests left, after four failures. None showed a fault of the product.

| Test | Cause | Change |
|---|---|---|
| The time limit | The simulation and the gate's bench ran beside `e2e` for 18 minutes. The browser tests come last, and six ran at once; one had taken 8 minutes | The command has `-p 1` and 90 minutes, and `webLab` allows one browser a core |
| `TestControlRoomShowsQualityRollsBackToANamedVersionAndReports` | The browser did not answer in two minutes | The same |
| `TestCutOffPlantRollsBackByItsOwnCountsAfterPromotion` | Overload, as far as its log shows: its uploads of labels came 12 to 31 s apart | None of its own |
| `TestDeadLinesAndCutPlantsStopLookingWell` | It read status for a dead agent without waiting for that. The next status had it | It waits |
| `TestNoVersionScoresAPartTwiceInASwap` | It sent parts exactly as fast as the model scores them, so every stall added to a backlog, until the node refused parts as it should | It keeps two parts under way |
