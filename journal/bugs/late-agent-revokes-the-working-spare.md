# An agent that came back had HQ revoke the working spare

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A cut-off plant replaced one node twice, and one agent was off for the second time. HQ ratified the second spare. That agent then came back while the other was down, and reported the first.
HQ revoked the working machine, which missed the next rollback, and trusted the dead one.

**Cause.** Agents reported only the present spare, so HQ had never heard of the first, and took the last report for the newest.

**Fix.** A report also has the signed requests of the spares that it supersedes, and HQ revokes those. A late report of a revoked key already changed nothing.

**Test.** `TestAnAgentThatMissedASecondSpareDoesNotEndIt`, which failed first, and `TestALateReportOfAnEarlierSpareChangesNothing`.

**Cost.** A field in the report, which an agent of release 2 does not send.

**Weighed, and dropped.** Comparing the orders' numbers at HQ: they begin again if a plant loses both agents' identity folders, and HQ would then revoke a rightful spare. Reporting each spare in turn: if the other agent runs release 2 and has reported the second, the first would end it.
Reporting only after a word with the other agent: a dead agent would keep a spare from its certificate.

**A lead of the same tester** was true in the agents' rules. If each admits a spare while the other is down, the orders get one number, and the lower key won, which could be the dead one. The later order now wins
(`TestOfTwoOrdersAtAgentsThatAlternateTheLaterStands`, which failed first). An agent of release 2 keeps the old rule. **Open:** if both report to HQ before they hear each other, the last report wins
(`TestALateReportOfASpareThatTheOtherAgentNeverKnewChangesNothing`). Neither report names the other. Only the agents' clocks could order them, since each was off while the other acted.

**A fix for that was built, and undone,** by a model. The agent noted when it admitted a spare, and reported the order's number and its age, so that a clock which is wrong by a constant did no harm. HQ revoked a spare that was older than
the holder, and whose number was no higher. Each case ran once on processes:

| Case | Without the fix | With it |
|---|---|---|
| The first spare is reported last | The working spare is revoked | Right |
| The first spare is reported first | Right | Right |
| The same, and the second agent's clock was an hour slow, and is set before it reports (made by changing the times in its `spares.json`) | Right | The working spare is revoked |

The last case is an agent that was long off, starts in a cut-off plant, and gets the time when the link returns. It needs no second change of agents, as the first does, and the manual says that an agent's own clock keeps no spare out.
So the fix only moved the fault, for new fields in three formats. HQ's time as the agent keeps it does not help, since that stands still while the agent is off.
Reporting only a spare that the agent hears was weighed on paper: an unreported one keeps its name against a machine that enrols through HQ, and its later report would revoke that.

**Also open,** found by reading, and shown in the agents' rules: if the agent with the dead spare has had more orders for the node, its number is higher, and it wins when the two meet
(`TestTheLaterSpareStandsAlthoughTheOtherAgentHadMoreOrders`). Going by times and not numbers would let a wrong clock end a spare even where one agent has given both orders.
