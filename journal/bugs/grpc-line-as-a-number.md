# Over gRPC, a node judged another line's parts if the line was sent as a number

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** Line 1's node judged 20 of 20 parts of line 2.

**Cause.** Only the string form of the parameter was read, and any other was taken for none.

**Fix.** It is refused, as over HTTP.

**Test.** `TestALineThatIsNoTextIsRefusedOverGRPC`, which failed first.

**Cost.** Such a station must send a string before the upgrade.
