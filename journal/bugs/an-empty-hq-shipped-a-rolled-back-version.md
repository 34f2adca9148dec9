# An empty HQ went on shipping a version that was rolled back

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history. It then showed this on real processes.

**How it showed.** The only plant with the rollback was cut off while HQ recovered. HQ opened on the other, which took the version again and passed about 600 parts unmarked.

**Cause.** An opening paused rollouts only on a sign of loss.

**Fix.** Any opening without some plant pauses them. Pausing only after HQ has taken a plant's copy would have missed old disks, which look like a power cut.

**Test.** `TestHQThatOpensWithoutAPlantPausesItsRollouts`.

**Cost.** After a power cut at HQ while any plant is out of reach, a person must resume the rollouts.

**Left.** Until the missing plant calls, a line that had yet to take a promoted version can take it, although its rollback is among the lost changes. This is from reading. Refusing that would stop such lines for as long as any plant is away.

**A changed fault test.** Chaos with seed 2 then never converged in its last act: a product's rollout was paused, and a node waited for it. The run now resumes it after the link heals, as the manual says. Its checks and limits are the same. A checking model had it narrowed to the pauses that HQ's opening caused.
