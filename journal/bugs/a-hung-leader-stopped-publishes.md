# A leader on a hung disk stopped every publish

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** Once its clean-up had a model to remove, publishes exited 3, also through the two sound replicas.

**Cause.** The clean-up holds a lock over the disk, and a call to all replicas waited for the local answer even when it had enough.

**Fix.** `askAll` treats this replica like any other, and counts it as silent in the end. A replica whose log cannot be written refuses uploads, so that the client tries the next.

**Test.** `TestALeaderOnAHungDiskHoldsUpNoPublish`.

**Cost.** None in availability. Each publish leaves a goroutine waiting until the disk answers.
