# A hung load kept a node from stopping

**Found by.** A model that tried the fixes to lines and models, and had written none of them.

**How it showed.** The tester left a script for it. In the simulation, a node that served nothing did not stop while parts came.

**Cause.** An earlier fix kept a node for any load that its parts waited for, so that a line's last node outlasts a changeover.

**Fix.** Such a load keeps it only as long as a turn would: a minute and its load times.

That bound alone still held a node for a minute beside serving peers. So a node that only loads now asks its line, and goes once one peer stays for the name.

**Test.** Three scenarios of `TestChangeovers`: "a load that hangs does not keep a node from stopping", "a node that only loads stops at once beside serving mates" and "a node that only loads waits for no dead mate".

**Cost.** A last node that was told to stop [did so in a changeover that took longer](last-node-quits-in-a-long-load.md).
