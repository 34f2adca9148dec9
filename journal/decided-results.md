# HQ's log holds decided results

## Problem

HQ's replicas are upgraded one at a time. If the log held commands, each replica would run its own release's rules on them, and a
changed default wave or a fixed bug would make two replicas sign different plans for one epoch. Gate decisions also rest on
reports that only the leader has. And a rollback must not be slow because the state is large: the design size is 240 plants,
6,000 lines and 30,000 nodes.

## Options

Only the chosen one was built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| Commands in the log, rules in every replica | Replicas of different releases can disagree, and nothing would show it. |
| The whole next state in the log | Replicas agree, but every rollback would carry the roster and the history. |
| Assignments, each with its own precondition | Unrelated changes could commit side by side. Every rule would have to list all that it read, and one omission is a silent fault. |
| **Assignments, valid for exactly one state** | Chosen. |

`State.Decide` runs on the leader and returns a `Change`: a list of assignments, an audit entry, and the number of the state that
it was decided against. `State.Apply` compares that number and copies the values in. A change that lost a race is dropped and
decided again. Changes are rare, so that costs little.

States are immutable and share what did not change, so readers need no lock and a snapshot needs no pause.

Two choices keep a rollback's entry small. It leaves the lines' lists of good versions alone, and plans filter out what is
withdrawn. And a rollout's lines and required nodes are kept apart from its progress, so ending it only deletes them.

Reports stay out of the log (`internal/status`). The price is that a new leader knows no node, and starts the soak again.

## Figures

`go test ./internal/rollout ./internal/status -run xxx -bench . -benchtime 30x -cpu 2`, one run, on an AMD EPYC that was busy with
other work (load 29 on 32 cores). The fleet has 240 plants and 30,000 nodes. No encoding of plans or reports, signing, disk or
network is included.

| Work | Time |
|---|---|
| Roll back a candidate: decide, encode, apply, build 240 plans (an entry of 8.8 kB) | 2.7 ms |
| Roll back a good version, which also cancels a rollout (17 kB) | 2.9 ms |
| Take in one report from every plant | 5.9 ms |
| One decision step with all 30,000 nodes required: without / with a run of the gate on 6,000 tallies | 2.7 / 19 ms |
| The status of every node | 12 ms |

## What went wrong

- A version given with `--initial` first took the current epoch as its place in the line's history. A plant added during a rollout
  then had a good version newer than the candidate, and the promotion left the plant on the old one. A script and the
  random-command test both found it. Such a version now counts as the oldest possible.
- `Apply` appended the audit entry to the history of the state before the assignments, so old evidence was never thinned. A test of
  260 weekly releases found it.
- A one-slot node was skipped altogether while a tripwire held its plant in shadow, so a wave could pass while it was silent. It
  is now spared only from running the candidate.

## Smaller decisions

- Growing counts do not show that a line has judged parts lately, because they may have waited hours behind a cut link. New parts
  are dated by the last time at which the line's counts were complete without them.
- Pausing, approving and excusing alter no plan, so they do not raise the epoch and cost the nodes nothing.
- `rollback --to` with a version that no gate has passed applies only to lines with no good version left. Elsewhere it would be a
  way around the gates. The rollback itself still happens, so the command exits 0 and lists what each line will serve. Exit 1 was
  rejected: a script would take the bad version for still in service. At first a version given to such a line counted as proven, so
  the same command, repeated, moved every other line to it. It is now marked as a stopgap until a gate passes it. Plans carry
  the mark, or a restore would lose it: a release's epoch cannot tell a stopgap from a version given with `--initial`.
- Who has confirmed a rollback is the one thing from reports that enters the log. Without it a new leader showed a finished rollback
  as 0 of 12 confirmed, for as long as a plant was cut off. A few seconds of grace after an election would have hidden only the
  short case. The record names plants, lines and nodes, and costs one entry for a rollback that all confirm within a minute.
  A plant or line that gains a node loses its record, which would otherwise speak for a node that had left the fleet unheard.
- The newest 100 decisions keep their evidence on every stratum. Older ones keep the wave as a whole, up to three strata that
  proved a loss, and the three worst lines.
- After a restore, a candidate that only a plant's plan knows becomes a paused rollout of one wave. Its lines keep it, a gate
  watches it, and an operator decides.
