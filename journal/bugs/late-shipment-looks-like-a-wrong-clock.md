# After a short cut, an agent warned that right clocks were wrong

**Found by.** A model that tested the clients, on real processes. Release 4 has it too.

**How it showed.** An agent was cut off from its plant for 14 s. Status and a webhook then said for about 3 s that its nodes' clocks were 14 s behind.

**Cause.** Status went by each node's last shipment alone, and took its time on the way for the error of the clock.

**Fix.** A delay can only make a clock seem behind. So status says that one has fallen behind once every shipment for 10 s has shown it. A fast clock, and the first shipment that the agent gets from a boot, still count at once. Records are dated as before.

**Cost.** The warning for a clock that is set back comes 10 s later, or on an idle node with a later shipment. A cut that holds up that very first shipment still gives the short false warning, since nothing tells it from a slow clock.

**Not tried.** The finder read that a late shipment also moves its boot's start, which stays if the node never ships again. Nobody has shown a wrong answer from that.

**Test.** `TestALateShipmentIsNoWrongClock`, which failed before.
