# One permission to stop covered two model names

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** By reading, and then in a test of the agent. If two nodes waited to leave different names, `plant allow-stop` let both go, and named only one.

**Cause.** It permitted each node's present departure, whatever its name.

**Fix.** It permits only those of the name that its answer gives.

**Test.** `TestAPermissionToStopCoversOnlyOneModelName`.

**Cost.** The other name needs a second command.
