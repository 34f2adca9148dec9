# What a trace can vouch for

## The problem

After a rollback the trace decides which parts are recalled. It exited 0 while it lacked the parts of a node with a wrong clock, of a time when
the answering agent was off, and those that awaited a second opinion. And one burnt-out node made every later trace exit 3.

Each agent looked for reasons to doubt itself: HQ remembered its starts, it noted its own lapses, and it compared the oldest record with
each node's first block. Whatever nobody had thought of counted as whole.

## The rule

A stretch of a node's life is whole only if its blocks link up: numbered without holes, each boot naming the one before, and that one ended in
good order. All else is a gap. This depends on nothing but the set of blocks, so it does not matter who sent them, or in which order. That is what
lets agents copy records from each other.

The blocks cannot answer three questions. For each we looked for the party that simply knows.

| Question | Who knows | Instead of |
|---|---|---|
| Is this disk new, or put back? | The node: it notes each start in its identity folder too | HQ's memory of every agent's starts, with a commit for each |
| Which other nodes have there been? | HQ: plans name the enrolled nodes that left or were replaced | One epoch for the whole plant, which made a gap for all nodes |
| Could this version have served then? | HQ: the version's first epoch | |

Only this design was built. On paper we took another a long way: agents would note the ranges of epochs that they had watched, and pool them.
It needs no fact from HQ. But a plant skips epochs, so a range is only known once every agent has vouched for it. It took a flag for unbroken
memory, another for the present run, and a confirmation from HQ, and still named a gap for ever after both agents were wiped with every node intact.

The price: if both agents and a node's two folders all go back to an orderly stop, nothing shows it. HQ's witness used to, if it had heard from the plant in between. A smaller one [has come back](bugs/trace-is-whole-after-images.md).

## First epochs stay

We meant to remove them too. Without some bound, one crash spoils the trace of every later version. An agent can bound a version by the first plan in which it
saw it, but that hides the gaps of an earlier, cancelled rollout from a new disk. The epoch of publication is sound, but needs the same field in the plan, and
names gaps from before the rollout. HQ's account of a rollback had meanwhile come to use first epochs as well.

## Clocks

A node's error cannot be taken from its last shipment, since a clock may have been set since the part was judged. So each block carries the boot's uptime,
a block ends when the clock steps, and an agent notes when the boot began. That gives each block's error exactly. Either clock may be the wrong one, so a part is listed if
either puts it in range, and a gap spans both. So a crash of a node that is a day slow spoils a day of traces. The parts of a boot that no agent heard are listed for any range.

## Two agents' gaps

They used to be intersected by time, with special cases for clocks that went back. Each agent's account is sound for the union of the rows, and
agents now converge within seconds. So the command takes the account with the least doubt, and the intersection has gone. It adds the gaps of nodes that this account does not
know: an agent with an old plan would else have the least doubt because it knew least.

## What the tests found

`TestTracesAndLabelsUnderRandomFaults` runs real journals and ledgers through 60 random kills, wipes, rewinds, replacements, retirements and clock
steps, and compares traces and labels with the cameras' record. It and a property test of the rule found four wrong guesses of ours:

- We dated a retirement by the agent's clock. With that a year slow, the gap ended before the parts that it hid. It now takes the later of the agent's clock and a node's.
- We sorted boots that do not link by epoch, and had argued that a wrong order could only widen a gap. An idle boot has no epoch, and the property test
  had a counterexample after 115 cases. Now only a boot that is known to be earlier or later narrows a gap.
- A retired node whose last boot was idle left a gap with no end, in 5 of 300 seeds.
- We vouched for a node that had stopped in good order and then left the roster, if the agent had been running all along. Seeds 100 to 599 passed, but in
  seed 1288 the node started once more, unheard. Now a node must have obeyed its retirement. So switching it off first leaves a gap, for the versions of that time only.

After these, seeds 1000 to 1999 passed (`-fault-seeds 1000 -first-fault-seed 1000`). The seed fixes the faults, but not their timing.
