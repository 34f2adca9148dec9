# A second retired line counted twice in the report on a rollback

**Found by.** A tester of the plants' data, a model, from reading. It was then shown in a test of HQ's collector, and not on processes.

**How it showed.** One line had left the fleet, and another left after the rollback. The report had 1,840 passed parts of 940.

**Cause.** A plant adds a line that has lost its name to the unnamed ones, and HQ keeps the named figure. It allowed for that only while it knew no unnamed line.

**Fix.** HQ takes no figure for unnamed lines from a report that lacks a line which it knows by name.

**Test.** `TestASecondLineThatLosesItsNameIsNotCountedTwice`, which failed first.

**Cost.** Records of the unnamed lines that reach the agent after that are missing from HQ's report. The plant's trace has them.
