# An announcement was answered with `ready` 6 s after its model was unloaded

**Found by.** A tester of the clients, a model that had written none of the code.

**How it showed.** One of two nodes was frozen. A second announcement displaced the first after 2 s, and at 8 s MQTT still said that the first was ready.

**Cause.** The agent waited 8 s for the silent node, and then passed on what the other had said at the start.

**Fix.** It asks again each node whose "ready" is over 0.1 s old. One that does not repeat it within a second counts as loading, so the caller asks on and gets the refusal.

**Test.** `TestANodeIsCalledReadyOnlyIfItStillIsAfterTheWaitForItsMate`.

**Cost.** One more call to such nodes. A node counts as silent after 7 s instead of 8.
