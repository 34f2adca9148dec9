# CI put new files on every line at once

**Found by** a model that tested access, on real processes. It published one folder under a name for each line, and started a rollout of each.

**Cause.** The canaries were counted for each rollout.

**Fix.** They are counted over all running rollouts of the same weights that have yet to pass their first serving wave, default waves included. `TestRolloutsOfTheSameFilesShareTheirCanaries`. Other weights still get canaries of their own, since lines may have models of their own.

**Cost.** A further rollout of the same weights can need a second person. This was read from the fix, and not measured.
