# Two orderly restarts in a load looked like a version that kills nodes

**Found by.** A tester of the core, a model that had written none of the code, as a lead. We have shown it on the rules, and not on processes.

**Cause.** A node that was out of service ended at once, before the disk had lost the strike of the cancelled load.

**Fix.** It waits for that write, 3 s at most.

**Test.** `TestANodeThatIsStoppedInALoadIsNotTakenForKilled` failed first.

**Cost.** One sync before the process ends.

A tester of the fixes, also a model, then showed it on processes, on a build without this one: the strike at each boot had made it likely. That script
passes.
