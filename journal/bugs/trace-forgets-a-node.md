# A trace exited 0 without a node that no plan named

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A node that had been in maintenance since it was listed, or was retired under release 1, judged parts and was switched off. After both agents lost their disks, the trace lacked its passes and named no gap.

**Cause.** Plans named a node only when this release took it out of work.

**Fix.** They also name every enrolled node that is in maintenance, or that release 1 noted as having left. Enrolling raises no epoch, so once HQ has said which nodes have enrolled, the agent goes by that.

**Test.** `TestAPlanNamesEveryEnrolledNodeThatIsNotAtWork`, which failed before, and `TestANodeThatEnrolledInMaintenanceIsAGapThoughNoPlanNamesIt`, written with its fix.

**Cost.** An agent that has not heard HQ since its start has only its plan, which may be from before the node enrolled. So has one whose HQ has been restored: by reading, taking every node for built would then give each trace a gap for a spare that never existed.
