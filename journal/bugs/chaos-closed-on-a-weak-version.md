# Chaos failed when the gate did its job

**Found by.** A model, in a run of `lab chaos --seed 2`. No promise was broken.

**How it showed.** The closing rollout was "cancelled because its fallback shaft-v12 was rolled back".

**Cause.** The run's own expectation. Its operators waive evidence, and had promoted a version with a recall of 0.4 in the last second before the closing. The gate rolled that back 3.5 s later,
and HQ cancelled the rollout that would have fallen back to it, as it must. The closing took any cancellation for a failure.

**Fix.** The closing starts its rollout again, but only if the fallback was a version that the run had made weak. To roll all weak versions back beforehand would have taken that work from the gate.

**The same cause, in seed 402.** The closing's rollback made a weak version the newest again. A line that had never taken it scored it on its references, and rightly kept its own. The run waited in vain for
every node to be current. A node may now lag for that reason, again only behind a version that the run had made weak.

**Test.** `TestOnlyAWeakVersionExcusesACancelledClosingOrANodeThatLags`.
