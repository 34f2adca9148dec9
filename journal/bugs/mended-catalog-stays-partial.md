# A catalog that had been mended counted as partial after every start

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** After one mended byte, an agent with every reference held a rollout when it restarted alone.

**Cause.** The damaged page stays in the log, and each start found it again.

**Fix.** The state that it set no longer exists. The wait does, and is now right for every disk: see [the lone agent](lone-agent-offers-part-of-a-set.md). So this is resolved by the rule, and the rollout does not go on as the finder expected.

**Test.** `TestNoDiskGivesASetUntilTheOtherAgentIsHeard`, in which a sound disk and a damaged one fare alike.
