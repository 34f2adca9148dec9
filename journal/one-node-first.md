# One node of a line tries a version first

## The problem

A simulated model whose load kills its node took all four nodes of a two-slot line in the same instant, and in a later wave a whole
plant. Loading beside the serving version had been taken for safe, so two-slot nodes asked nobody. Four nodes are no redundancy against a cause
that reaches them together.

## Who picks the node

| Option | Why, or why not |
|---|---|
| The site agent names one | Not built. Two agents that differ on who is alive name two nodes, and on a line of two that is the whole line. Needing both agents' word makes a dead agent stop rollouts |
| The first in the roster, with a timeout | Not built. A dead first node costs every release the timeout, and a killed one looks just like it |
| **The turn that one-slot nodes already take** | Built. A node marks itself and then asks, so of two that ask at once, one sees the other. A first load is a turn with a cap of one. It also keeps a one-slot mate from relying on a node that may be about to die |

The price is one more load time for each wave, and a connection between mates on every line.

Silence is the hard case: a mate that was killed and one that has been off for a week look the same. So a question carries the asker's
claim, and each node remembers its mates' last words. A silent mate whose last word was a claim may have been killed.

## Mates that cannot reach each other

At first a mate that had said nothing was taken to be off. In a lab whose plant network was split in two, each half with one agent and one
node of the line, both nodes loaded a killing version at once, twice, and 216 parts went unjudged. A firewall between mates does the same.

| Option | Why, or why not |
|---|---|
| A later node waits some load times for a silent earlier one | Not built. A node that is killed tries again, so for long loads the two outages overlap whatever the wait |
| Never try without a mate's answer | Not built. One dead node would keep a line of two on its old version |
| **The agents say whom they hear** | Built. The roster breaks the tie, and an agent out of reach is taken to hear the mate. Agents also pass on what has loaded, so a firewall delays a line and does not hold it |

The price falls on lines of two. If the first node has just died, the second waits up to 13 s. If an agent is dead as well, it waits until either is back.

## Two wrong guesses

**One failure should settle it.** The first version gave up on the line after one node's failure. Two existing tests, each with one broken
node among sound ones, then failed: the rollout was cancelled, or the line stayed behind, for the fault of one machine, and
whether it did depended on which node had asked first. An error that the node survives costs the next node nothing, so a second one now tries. A version
that has killed its node twice still ends the matter, since there the next try costs a node.

**A lost node should be waited for without end.** That is safe, but a power supply that died in mid-load would have kept its line on an old version
until someone edited the fleet file. After 20 s one more node may try, if the line keeps its minimum without it. A line of two still waits.

## What the rollout does

Failed loads used to withdraw the version once half of the required nodes reported them. With one node trying, that count never gets there. It was also
the wrong penalty: a missing runtime says nothing of the model. HQ now counts lines, and cancels. A line counts only once none of its nodes is still
on its way; without that, the first error cancelled the rollout before the second node had tried.

## The same turn, three more uses

- A node that cannot load its fallback takes a turn to stop. It must yield to mates that can still fall back: if it stops first, a one-slot mate
  has nobody left to carry the line, and stays on the withdrawn version for good.
- A mate counts as staying only after 0.3 s of service. Before, a node left within 5 ms of its mate's return, and a station that asked each once got two refusals.
  Four verdict deadlines were tried first, but tests with a deadline of 1 s then waited 4 s a swap, and a station's two requests are milliseconds apart whatever the deadline.
- In a rollback the cap on unavailable nodes is the nodes still to swap, divided by the loads that fit in what is left of 270 s. It is worked out anew in each
  round, so a fallback that loads more slowly than the measured version widens it further. Eight one-slot nodes with loads of 45 s need 360 s one by one.
  In the simulation they are all back after 271 s, with at most two out at once; with loads of 5 s, one at a time, after 41 s.
