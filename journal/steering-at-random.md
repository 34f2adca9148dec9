# Steering at random

**The problem.** Testers found the gate right on its default path, and wrong once a person steered. No random test could have seen that. The simulation's agents ran no watch, its operator never skipped,
and the gate's benchmark kept its own holds and built each plant's terms by hand.

**The choice.** One more fake of a plant would have hidden the same seams, so `TestSteering` joins the real rules of HQ, agents, nodes and the gate in virtual time. Only the parts are made up: each node's duty gives its second's counts.
Some versions are blind on a line, from the start or later, and labels come and go. The operator gives every command, in fleets with windows and with a plant without labels. At the end a node or line dies, and the operator does only what HQ asks.
Both agents share one watch, so it says nothing about the ledger.

`TestRandomCommands` now also draws holds, lifts, skips, windows, freezes, emergencies and tuned versions. The benchmark commits its holds through HQ's rules and reads the plants' terms from real plans.
Its steered cases skip, excuse, waive, hold and lift. They have no windows, emergencies, tuning, `--to` or `--initial`, and no tracker.
