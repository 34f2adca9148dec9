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
(`TestALateReportOfASpareThatTheOtherAgentNeverKnewChangesNothing`). Neither report names the other. Only the agents' clocks could order them at HQ, and that was not built.
