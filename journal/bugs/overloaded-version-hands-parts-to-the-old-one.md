# An overloaded version handed parts to the one before it

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** With more parts than the serving version could judge, the older one passed defects that it was blind to, unmarked, and status
showed nothing.

**Cause.** Any error turned to the fallback, also that of a full queue.

**Fix.** A full queue gives 503, as the manual said.

**Test.** `TestAnOverloadedVersionHandsNoPartToTheOneBefore`. The tester's script passes.

**Cost.** Those parts go to a mate, or get no verdict. `TestFrozenMachineHasNoCrashedModel` had passed only through the bug, as it leaves 7 s of parts
on a single node; it now allows that one refusal.
