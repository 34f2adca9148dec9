# A line that had stopped its trays took a minute to prepare

**Found by.** The model that wrote the rule, by reading it.

**How it showed.** In the simulation, a full line stopped after trays of 25 s, and had not loaded the announced product 10 s later.

**Cause.** A name kept its slot for twice its usual absence, even if no part of any name came meanwhile.

**Fix.** It also gives way once the whole line has stood still for 3 s and twice its usual pauses between trays.

**Test.** Two scenarios of `TestChangeovers`: "a line that has stopped its trays is soon prepared" and "an announcement takes no slot in the usual pause between trays".

**Cost.** An unusual pause within a lap of an announcement gives that a slot, as on a line with one product.
