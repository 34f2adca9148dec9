# If a boot's first shipment is held up, an agent warns that a right clock is wrong

**Found by.** The model that fixed [the warning after a cut](late-shipment-looks-like-a-wrong-clock.md), by reading.

**How it showed.** In a test, a first shipment that took 14 s gave the warning `node_clock`. It lasts until that node's next shipment.

**Cause.** One shipment cannot tell a delay from a slow clock. The first counts at once, since an idle node may send no other.

**Fix.** None was tried. The agent would have to ask the node for a second reading before it warns. The last step of `TestALateShipmentIsNoWrongClock` would then need that reading too.

**Test.** `TestABootsLateFirstShipmentIsNoWrongClock` is expected to fail.

**Cost.** None.
