# The Go client missed parts when a firewall forgot its connections

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** 6 of 200 parts had no verdict, while both nodes were healthy and took new connections.

**Cause.** After a timeout the client kept its other idle connections, and did not ask a silent node again.

**Fix.** A timeout on a reused connection closes the idle ones, and that node is asked in the last round, on a new one.

**Test.** `TestConnectionsThatAFirewallHasForgottenCostNoPart`, which failed first.

**Cost.** A part on a line of frozen nodes can wait for two timeouts, not one.
