# After a long cut HQ never learned what the references had found

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** The plant said `doubt`, and HQ said that it was still scoring, until its leader changed.

**Cause.** HQ ordered entries by beacon, had forgotten that of the first exchange after the cut, and dropped its entries. The agent took them for delivered.

**Fix.** Agents number their exchanges, and HQ orders by that. An entry whose answer was lost is sent again, even if it has changed back.

**Test.** `TestAnOutcomeCountsByItsExchangeAndNotByItsBeacon`.
