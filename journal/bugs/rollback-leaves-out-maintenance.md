# `rollback --wait` said "out of service" while a node in maintenance judged with the version

**Found by.** A tester of the core and one who checked a record of clients' requests, each a model that had written none of the code.

**How it showed.** A node that worked on in maintenance lost the plant's network, and was left out of the wait once it had been silent for 20 s or the
leader had changed. A node that was put in maintenance or retired while silent was left out and not named.

**Cause.** That a node had been heard in maintenance was only in the leader's memory, and only for a rollback that was already open.

**Fix.** Maintenance declares a node off until HQ hears it with that plan or a later one. HQ commits that (`State.Heard`), and then waits for the node
like any other, also if it is retired later. Every node that is only taken to be off is in the rollback's `taken_off`, and `--wait` prints them.

**Test.** `rollback_taken_off.txtar`, which failed first.

**Cost.** A node that is put in maintenance before it is switched off holds later rollbacks' waits until it is back or declared off again. The wait
says how. A person who declares a silent node off can still be wrong, and HQ cannot know.

**Second look.** A tester of the fixes, a model, found that an empty HQ "heard" a dead node, and rollbacks then waited for it. A merge left no epoch for
a node that arrived in maintenance, so its last report from before counted. The merge now takes that epoch from the plan's `Former`, or else counts from
itself. A restore also dropped `Heard`, as the author of the first fix had suspected, and now keeps it. `TestAMergeTakesNoOldReportForANodeAtWork` and
`TestARestoreKeepsThatANodeWasHeardInMaintenance` failed first. The second was shown only at the level of the rules.
