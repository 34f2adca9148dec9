# Slowness makes no work

## The problem

On nearly full cores, a rollout tipped a plant into a collapse that outlasted its cause. `kestrel lab bench crowd` shows it: 100 nodes and their agents get one core, and HQ and the cameras others.
Before these changes, on a machine at a load of 160, 54% of the parts were late or unjudged 5 to 10 s after the rollback's patience had ended. **With the cameras off, the plant still took 0.96 cores,** where it needs 0.3.

A log of every call, in a second such run, showed where they went. For each node and second:

| Stage | Hails | Agents' handshakes | Polls that an agent read |
|---|---|---|---|
| Before | 0 | 0 | 0.40 |
| The rollout | 0.52 | 0.20 | 0.17 |
| After the rollback | 2.45 | 0.51 | 0.15 |
| With the cameras off | 1.43 | 1.78 | 0.89 |

An agent gets one thread's share among hundreds. Calls to it time out, each timeout closes a connection, and the next call costs it a handshake. After 13 s without an answer each node hails all its neighbours every 3 s. We had expected false freezes to be a third loop, and they hardly occurred.

## The three rules

1. **A call that times out keeps its connection** for 30 s more (`rpc/linger.go`), and so does a poll's stream. Within a plant the kernel ends a connection in 3 s if the machine is gone, so one that stands leads to a slow machine, and a new one would not help.
   With two calls of one kind overdue, further ones wait. A request that has not left by its deadline never leaves, since some carry ages. Through a proxy the kernel vouches for nothing, so a stream's limits stay as they were, and a call runs on for 3 s.
2. **A neighbour rested 100 times as long as its last answer took,** up to 30 s. [We took this rule out again](#what-a-tester-found). A node has at most one hail under way to each neighbour, as before.
3. **Agents admit lines to a small model** (`relay/admission.go`), in place of a wait of 30 ms for each earlier node. One line begins. Each that finishes makes room for two, while the agent's own timers are under 8 ms late on average.
   An agent that does not cope admits one line 2 s after the last has finished. No rollback waits for this. The limit of 8 ms is our first choice, and was not tuned.

## What each gains

Eight labs ran side by side on 32 quiet cores, each with one core for its 100 nodes and agents. The rollout was ended after 15 s, and **had finished in none.** The core was 56 to 72% busy before it, so none collapsed.
These are single runs. Two repeats are void: the host withheld over half of the cores, and no lab ran to its end.

| Variant | Late in the rollout, of 12,000 | Stalls | Late in the rollback | Late 5 to 10 s after it |
|---|---|---|---|---|
| Release 5, with its fixed wait | 829 | 2 | 206 | 0 |
| None of the rules, and no wait | 359 | 1 | 57 | 0 |
| Rule 1 alone | 409 | 1 | 79 | 0 |
| Rule 2 alone | 404 | 1 | 67 | 0 |
| Rule 3 alone | 150 | 0 | 122 | 0 |
| All three | 156 | 0 | 38 | 0 |
| [One thread for each node](push-then-pace.md#waking-only-for-work) alone | 1,425 | 9 | 399 | 0 |
| All four | 70 | 0 | 65 | 0 |

No part went unjudged. So with room on the core, only admission gains anything. Rules 1 and 2 are for a core that is full, and we have no run of either alone on one.
All three together, on the busy machine with the core 88% full beforehand, had 2.1% late in 30 s of a rollout, 0.6% late 5 to 10 s after the rollback, no part unjudged, no hail and almost no handshake. The two runs without them had lost 3,022 and 1,325 parts, at twice that load on the machine.

With the one thread too, at a load of about 300, a rollout finished in 24 s with 2.5% late, and its rollback in 4.6 s with 15% late. The next 5 s had 5.2% late, and the 5 s after those 0.08%. No part went unjudged, and lines stalled four times.

## What it costs, and what is left

- On a full core a rollout takes as long as it must: 1 to 3 s for each line. With four cores, 100 nodes served it after 4.1 s on the busy machine.
- A machine whose program hangs while its kernel lives keeps a poll's stream for 60 s, where it was 13. The other agent covers that.
- Only the download of a model of up to 16 MiB is admitted. A larger one reaches all nodes together, and so does a wave whose version they have prefetched. Their loads can still fill shared cores.
- Nothing helps if the parts alone need more than the cores. While the host withheld half of them, labs had up to 81% of their parts late before any rollout, with or without the rules.

## What a tester found

**Rule 2 made a rollback wait.** A neighbour that hears an agent calls nobody, so a node that reaches no agent learns only by asking. On real processes we gave one node two mute agents, froze its neighbours for 4 s, and rolled back 2 s later.
It gave bad verdicts for 30.0 s, and under release 5 for 3.0 s. Without the rule it is 3.0 s again. `TestANodeWithoutAgentsAsksEachRoundHoweverSlowlyItsNeighbourAnswers`.

We first tried to keep the rest, and have the neighbour promise to call when it has news. Those calls go the other way round the roster: 40 nodes made 125 connections where they may make 80, so a starved plant would have paid in handshakes.
The rule had shown no gain by itself, and in the run of all three no node hailed at all. One run each on the busy machine, with the core 70 to 80% full beforehand:

| Variant | Late in the rollout | Late in the rollback | Late 5 to 10 s after it | Unjudged |
|---|---|---|---|---|
| With rule 2 | 389 of 14,045 | 15 of 1,943 | 11 of 3,996 | 0 |
| Without | 104 of 18,776 | 219 of 2,540 | 0 of 4,004 | 0 |

**With 135 nodes, a rollback can still collapse for a time,** with rule 2 or without. The core was 82 to 95% full beforehand, and the machine busy. Three pairs ran side by side, and half of the six rollouts had not finished after 40 s:

| Variant | The rollback took, s | Unjudged in it | Late 5 to 10 s after it |
|---|---|---|---|
| With rule 2 | 4.0; 9.0; 34.9 | 0; 0; **8,414** | 1.5%; 0.2%; 0.1% |
| Without | 7.4; 3.8; 7.0 | **26**; 0; **4** | 0; 4.1%; 0.4% |

Each recovered by itself. The runs differ too much to rank the two. We did not trace the worst, in which other work may have taken the core.

**Admission held, and has a price.** Of 12 lines, the first three were frozen, killed or had a disk that took 8 s to sync. The others had the model after 0.6, 0.6 and 1.6 s.
But with both agents stopped for 30 ms in every 60, they had it after 15.7 s, and under release 5 after 0.5 s. With one agent frozen and the other restarted it was 7.3 s against 3.6. These are single runs on the busy machine.
No test noticed if a rollback waited for admission to the very version that its line had queued for. The rule was right, and has a test now.

**A schedule that failed once** with "behind its plant's newest plan" very likely had the cause that was mended soon after: the simulated HQ committed an order while it was closed, which the real one refuses.
Without that mend, seed 554 fails with those words, as one of 500 schedules that put HQ back. With it, 700 such schedules pass. Seed 6 is of that kind, but the build on which it failed is lost.

**`lab chaos --seed 11 --duration 3m` reported two breaches.** One was the check's: a first wave had waited for an approval, and the entry that began it was taken for a pass. `TestAWaveThatBeginsAfterAnApprovalHasNotPassed`.
The other is open. A rollout had three waves, the first two in a plant where its product was not running. HQ's history says "wave 1 began, on *", and the check, which counts by the file, then took the other plant's verdicts for unauthorised. We did not mend that, or run the seed again.

**Left as it is.** If a hung agent stays switched on while its name moves to another machine, nodes keep their streams to it for up to 60 s, by our reading. The manual says to switch it off, and to keep its address.
