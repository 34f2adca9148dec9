# Steering at random

**The problem.** Testers found the gate right on its default path, and wrong once a person steered. No random test could have seen that. The simulation's agents ran no watch, its operator never skipped,
and the gate's benchmark kept its own holds and built each plant's terms by hand.

**The choice.** One more fake of a plant would have hidden the same seams, so `TestSteering` joins the real rules of HQ, agents, nodes and the gate in virtual time. Only the parts are made up: each node's duty gives its second's counts.
Some versions are blind on a line, from the start or later, and labels come and go. The operator gives every command, in fleets with windows and with a plant without labels. At the end a node or line dies, and the operator does only what HQ asks.
Both agents share one watch, so it says nothing about the ledger.

`TestRandomCommands` now also draws holds, lifts, skips, windows, freezes, emergencies and tuned versions. The benchmark commits its holds through HQ's rules and reads the plants' terms from real plans.
Its steered cases give every command that steers, with windows, freezes, emergencies, tuned versions, `--to` and `--initial`. They have no tracker, so no lease keeps a line back there.

## The checks, and how each was seen to fail

A scratch build put one fault back at a time. `TestSteering` had up to 100 schedules for each. It runs 16 by default, so those alone would miss most of them, and each fault that was found also has a test of its own.

| Check | Fault | Seed |
|---|---|---|
| A blind version beside a sound baseline is held within 90 s, or status lists the line | A rollout's `SentBack` switches its alarms off | 32 |
| | A waived shadow raises the tripwire's margin | 28 |
| A person ends only holds that they were shown | A waiver covers later holds | 4 |
| The gate ends no hold without a label | A plant clears every hold | 1 |
| No unmarked verdict under a hold | Nodes ignore holds | 52 |
| HQ records every hold | HQ ignores the hold of a cancelled rollout | 5 |
| | In `TestReleases`: HQ ignores the holds of older releases | 2 |
| A line serves only on its own labels, or on a person's word | `--initial` ends the wait for labels | 59 |
| Only a version that is blind on a line which has it is withdrawn | The gate withdraws at will | 2 |
| A rollout ends if a person does what it asks | It asks for nobody where no labels can come | 23 |
| A repeat changes nothing | `excuse` acts again | 4 |
| `--to` lists the lines that it leaves out | It lists none | 4 |
| In `TestRandomCommands`: only a lift ends an alarm, untried lines are held, repeats change nothing | An alarm ends with its release, and the faults above | |

Four faults got through at first, in 100 schedules each. The states that they need were too rare, or the check waited for harm that seldom followed.

| Fault | What catches it now | After |
|---|---|---|
| An old reason sends lines back | `TestSteering` repeats every start at its end | Seed 5, as a mutant |
| Status leaves out a line in the next version's shadow | It compares status with HQ's own reports each second. A check that waited 30 s missed it in 60 schedules | Seed 1, as a mutant |
| A skipped plant's tallies count | `TestRandomCommands` asks for that plant's evidence after each change | 4 to 78 sequences, in three tries |
| An untried line serves while the promotion waits for a window | A quarter of its sequences begin in that state | 2 to 14 |

The benchmark's steered cases first missed two faults in eight runs each: no hold for an excused line, and none after an `--initial`. They had only the default waves, whose shadow shows a blind line before it could serve. Half of them now have a file with no shadow.
A blind version then served in 3 of 8 runs with that fault of `--initial`, in 4 if a waiver freed the next wave, and in 2 if an emergency did. `TestNoCommandLetsAVersionServeWhereItIsBlind` has those runs. The case of a sound version was never seen to fail.

## What it found

- [After an `--initial`, lines served untried](bugs/initial-lets-lines-serve-untried.md).
- [A plant without labels stood for the fleet](bugs/plant-without-labels-is-the-whole-fleet.md).
- [A way back never passed beside a new line](bugs/way-back-beside-a-new-line-never-passes.md).
- [A paused line served unwatched](bugs/paused-line-serves-unwatched.md).
- [Four waits for labels that could not come](bugs/wave-waits-for-labels-that-cannot-come.md).

It missed what testers found on real processes in the same hour. Its first check trusted the next wave's lines after any waiver, [as the product did](bugs/waiver-frees-the-next-wave.md). No line in it returns from maintenance, or makes two products.

## The figures, and what they cost

Seed 582701 was new, and each case ran once, 200 times over. No run was wrong. The cases are "keep a sound model", "stop a model that is blind on one line" and "steered".
The sound model ran at 4ec5899e, and the others at e74fbcb8. Later commits hold more lines after a waiver, and change no statistical test. A steered plain lab was not run.

A case took four to eight minutes of five shared cores. The fixes cost no false withdrawal that 200 runs can show, and no sound rollout needed a person. Their cost in minutes to ship or to stop was not measured.
Each bug's entry says which lines now wait for labels.

Seed 583117 was new too, and had the wider steering. No version was wrongly withdrawn, promoted or served. In one steered run, a sound version's first wave still lacked 138 labelled defects after a day.
All six cases ran at 1948afe9, and the two steered ones again at 5557da66, with the same figures. No commit between the two changes a statistical test.
