# The leader's clock alone opened a change window

**Found by.** A model that tested the core of release 4 anew, and had written none of it.

**How it showed.** With the leader 6 hours ahead, a line changed version five hours before its window.

**Cause.** Only the leader's wall clock was asked.

**Fix.** HQ withholds its word while the window is shut by the clock of every agent in the fleet that it hears. Asking only the plant's own agents would let one plant's wrong clocks stop a rollout.

**Test.** `TestTheLeadersClockAloneOpensNoWindow`.

**Cost.** If the leader and all agents disagree, no line changes until a clock is set right. The wave itself still begins by the leader's clock.
