# A trace joins all agents, and HQ is the witness of their disks

## The problem

An independent check wiped a node and one agent during an outage. The trace then listed none of three passed parts, named no gap
and exited 0, although the other agent held them. The command took the agent with the fewest gaps, and one that has forgotten
everything knows of none. With every disk wiped, nothing in the plant could tell it from a new plant.

## Choices

**Rows are the union, and gaps the intersection.** Blocks have a node, a boot and a number, so one bit for each removes repeats.
An intersection is only as sound as each agent's own gaps, so an agent must know when it has forgotten.

**HQ remembers each agent's latest start, outside the plan.** The alternatives were weighed and not built:

- A date in the signed plan for when the plant entered the fleet. Machines that are installed days after that would show a gap on their first trace.
- An epoch in the plan, raised when the plant first judges. It needs no clock, but sends every plant a new plan each time, and cannot show a disk that was put back.
- A gap for each time that the whole plant was off. Every weekend would make a trace exit 3.

The price is one entry in the history for each start of an agent.

This design has since been replaced: see [what a trace can vouch for](vouching.md).
