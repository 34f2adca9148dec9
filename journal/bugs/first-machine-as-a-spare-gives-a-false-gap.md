# A spare for a node that never enrolled gave traces a false gap

**Found by.** A model that tested the fixes on real processes. It was a regression of [counting spares](trace-forgets-the-node-before-a-spare.md).

**How it showed.** A node was dead on arrival, and a spare took its name. `plant trace` and `plant find` then exited 3 for good.

**Cause.** Every spare was taken to have had a predecessor.

**Fix.** One does not count once HQ has ratified it, if neither its order nor HQ ended a key for it.

**Weighed.** Counting no ratified spare. That hides a real gap until the spare has reached the revocation's epoch.

**Test.** `TestASpareHasReplacedAMachineUnlessHQFoundNone` failed before. The tester's script and its control pass.

**Cost.** The gap stands until the ratification. It stays for a machine that had a key and shipped nothing, since that may have judged parts.
