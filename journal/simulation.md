# Simulating the rules in virtual time

## The problem

The plant's rules fail in schedules that real processes would take months to meet: a plan that crosses a dropped poll, two agents with different plans, a
power cut in the millisecond after a plan arrives. So `swap`, `relay`, `rollout` and `status` do no I/O, and `internal/sim` drives that same code.

We chose to simulate the rules and not the whole processes. A schedule of a few virtual minutes costs about 50 ms, and a seed replays exactly. The price is that
the loops around the rules are written a second time in the test, so their faults are left to `kestrel lab chaos`, and Raft appears as one log.

## What it found

| Schedule | Fault |
|---|---|
| 1 in 200 | A silent one-slot node of a plant in shadow did not block its wave. |
| 1 in 2,000 | Under a notice with no version, a node whose candidate expired switched to the very version that the waiting plan withdrew. |
| 4 in 12,000 | Our fix for that was too wide: a node holding the other agent's notice took a plan and then would not switch, so it stopped serving. |
| 1 in 12,000 | A booting node gave its disk up after 2 s, and stamped an epoch that it had not saved. The shortcut was removed. |
| 7 in 2,500 | A wave passed with no required node of a plant in shadow running the candidate. The checker had excused this, until a review. |
| 1 in 4,600 | A node that had been cloned raised the alarm for an old disk, because its copy had stamped a higher epoch. |
| 1 in 100,000 | A wave passed on a node that still served the candidate but was falling back from it. Seed 16876 was made a test, but no longer reaches that moment. `TestANodeThatIsFallingBackFromTheCandidateHoldsItsWave` fails without the rule. |

With those fixed, seeds 1 to 100,000 passed at `42da2d6`, in 94 minutes of CPU: 1.9 million faults, 200 six-hour cuts, 293,004 rollbacks and 147,483 passed waves.

## Showing that it can fail

`mutants_test.go` removes each safety rule from the source at build time and expects a breach. At first 2 of 27 survived 20,000 schedules, and one needed 15,833:

- "Last-known-good is no newer than the last served": the checker took any switch to a good version for a fall-back.
- "An agent saves a plan before it relays it": random faults never cut the power in the right millisecond. One fault now waits for that moment.
- "Catching up needs all agents": a fault now strands a rewound node with the agent that is behind.

We had assumed that random faults would cover these. They need aiming.
