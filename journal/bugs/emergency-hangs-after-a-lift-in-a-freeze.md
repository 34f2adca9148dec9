# An emergency rollout hung in a freeze after a lift

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** The freeze kept a line on v1 after v2's hold was lifted. The emergency's shadow of v3 never began.

**Cause.** A node goes to its line's head before it runs a shadow, and only the emergency's own version got a lease.

**Fix.** Lines that a running emergency has reached also get leases for what they have taken.

**Test.** `TestAnEmergencyLetsALineReturnToItsHeadInAFreeze`.

**Cost.** Such a line returns to the lifted version during the freeze.
