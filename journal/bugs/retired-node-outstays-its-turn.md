# A retired node served for up to 10 s after its turn to stop

**Found by** a model that tested the core on real processes, as a lead.

**How it showed.** A node was taken out of the fleet file during a rollback. It judged with the withdrawn version, marked, for 3 to 10 s after its mate was back.

**Cause.** The turn put the new plan in force after that step had chosen what to serve. The next step came only with an agent's answer, which may be held for 10 s. The tests' node always steps again at once.

**Fix.** The node stops serving in the step that gives it the turn.

**Test.** `TestARetiredNodeStopsInTheStepThatGivesItItsTurn`, which failed first.

**Cost.** None.

**Also seen.** In one run of the tester's script the retired node went before its mate had fallen back. That left a line of one one-slot node on the withdrawn version, which is a [known issue](../open-line.md).
