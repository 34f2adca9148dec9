# A wrong clock at HQ still began waves outside their window

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** HQ's clocks stepped six hours ahead. Shadow waves began at once. With another plant just cut off, the version also served and was promoted.

**Cause.** Only leases heeded the agents' clocks, and a shadow needs none. Those clocks were kept as offsets from the leader's wall clock, so a silent agent's followed its step.

**Fix.** Waves and leases ask one rule. An agent's clock is kept against the leader's boot clock, and a new leader begins no first wave until it has heard one.

**Test.** `TestAStepOfTheLeadersClockBeginsNoWave`.

**Cost.** A window opens up to a second later.

**Second look.** A model that tried the fix showed that a leader which heard no agent still went by its own clock. It now goes by their last known clocks, and opens nothing before it has heard one. `TestALeaderThatHearsNoAgentOpensNoWindowByItsOwnClock`.
