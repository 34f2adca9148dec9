# A plant's rollback says what the plant knew

## The problem

HQ rolls v1 back, and a person publishes its files again as v1b. Then a plant rolls v1 back. If the plant was cut off, it has found a fault of its own, and v1b must end there.
If it was connected, its operator has only repeated HQ's rollback, and v1b must stay. HQ got the same message in both cases, and [guessed](bugs/hq-guesses-whether-a-plant-had-its-rollback.md)
from which nodes had confirmed its rollback. It guessed wrong in both directions. And the plan that waited for a cut-off plant [served v1b](bugs/heal-serves-files-that-the-plant-rolled-back.md) until HQ's next one.

## The choice

- **A repeat is a decision of its own kind.** The agent knows whether its plan had withdrawn the version. HQ notes a repeat in the history, and it ends nothing. Every other rollback ends the files in that plant. The guess is deleted.
- **A plan lists the earlier names of its republished versions,** each with whether HQ has heard the plant roll that name back. Until it has, the plant's order stands, and stops the new name too. So each plan is safe by itself, also through a second cut.
  The answer to a repeat takes the new name from the same list.
- HQ confirms no epoch to a report that brings such a rollback, until it has committed that. This is all that protects nodes of release 5, which drop the order.

## Options that were not built

| Option | Why not |
|---|---|
| A flag in `Local` | A second agent of release 5 drops the flag as it copies the audit. The entry gets another id there, comes back as a real rollback, and the two audits never agree. It keeps an unknown kind, and sends it nowhere |
| An order stands until a plan lists it among `Locals` | Plans stop listing it once HQ has withdrawn the version. A node that was off meanwhile would bring the order back, and end for ever a name that a person gave in full knowledge. `TestAMachineThatWasOffUndoesNoRepublicationThatKnewOfItsOrder` guards that |
| The agent repeats its order under the new name, as it does for twins | HQ would take a proven loss of v1 for one of v1b, and roll back the fleet, which a person has just overruled |
| Only the withheld confirmation | A plan needs no confirmation to reach nodes, and `rollback --to` needs no lease |

## Cost

A repeat that is given to an agent of release 5 now ends the new name in its plant, which errs towards marks. A plan grows by about 40 bytes for each earlier name of a version that it lists.

Two tests built the plant's message by hand, and told the cases apart only by what the guess read. They now take the message from the plant's plan, as the agent does.

## What a tester found

**A plan was safe by itself, but two in a row were not.** After a cut of about 3 s, the link still holds the plan that only withdraws v1. That settles the plant's order, and the plan with v1b can follow before HQ has heard the plant.
The files then gave unmarked verdicts. In virtual time, two of ten choices of round trip and pause showed it. An agent now issues such an order again, from the entries of its audit that every report repeats.
It uses no older ones, since HQ may have forgotten those, and they would end a name that was given in full knowledge. To keep the order until HQ has heard it, every plan would have to list all that HQ has heard.

The end-to-end test fails without each of three parts: the order's reach, the repeat's own kind, and the end of the new name at HQ.

Four plants at different stages of an upgrade from the real release 5 all ended the new name after a cut. One node of release 5 gave one unmarked verdict first, since it drops the order.
A repeat ended nothing where the agent that took it was new, even beside an old one. Given to an old agent, it took the line's last version, as the changelog warns.

**Beside old nodes,** a new agent now sets a plan aside while it brings back files whose rollback HQ has yet to hear, as it does a plan that changes the fleet file. What the plan withdraws goes on at once.
An order under the new name would have needed no wait, but HQ would take it for a person's or a proof. *Cost:* while some node is old or unheard, a `--to` in that same plan waits for one round trip.
In the same four plants, only the one with two old agents still gave an unmarked verdict. An old agent's repeat cannot be mended elsewhere: it drops the one fact that tells it from a rollback, so HQ could only guess again.
`TestANodeOfRelease5GetsNoPlanThatBringsBackWhatItsPlantRolledBack`.
