# Status omitted a hold while its line made another product

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line's wait for its first labels left `holds` 20 s after a changeover, and came back with the product. The record check showed it too.

**Cause.** `standingHolds` skipped the untried and idle holds of a resting product, so that they would not call a person after a day.

**Fix.** They are listed as while the product runs. Only the call for a person waits until it runs again.

**Test.** `TestStatusListsTheHoldOfARestingProductAndCallsNobody` failed before.

**Cost.** A line that stays held after its plant's alarm, for want of parts, keeps the warning `KestrelVersionHeld` while the product rests. A wait for first labels raises no alert.
