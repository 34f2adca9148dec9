# A dead agent's references held every later rollout

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** In a test of HQ's rules, a wave waited for a set that had been removed.

**Cause.** The live agent's empty entry was passed over.

**Fix.** It counts, below any other fresh entry and above a silent agent's. A line that is said to be scoring is looked at again as time passes.

**Test.** `TestADeadAgentsReferencesHoldNothing`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** None.
