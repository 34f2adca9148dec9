# A second announcement unloaded the first

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** Two stations each announced a name, with one slot free. Both were told that it was ready, and the first was unloaded.

**Cause.** Of two prepared names, the later won.

**Fix.** A prepared name keeps its slot, and the later is refused.

**Test.** A scenario of `TestChangeovers`: "a second announcement leaves the first its slot".

**Cost.** A mistaken announcement keeps its slot from other stations' calls for ten minutes. Parts take it, and so does [an agent's announcement](wrong-announcement-cannot-be-corrected.md).
