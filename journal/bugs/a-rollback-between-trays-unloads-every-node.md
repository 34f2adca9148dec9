# A rollback between trays unloaded a product on every node

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** Three nodes mixed two products in trays of 8 s. One was rolled back in the other's tray, and its whole next tray had no verdict.

**Cause.** A name counted as stopped after 3 s of another's parts, and a stopped name leaves service with no turn. The simulation's check shared those 3 s.

**Fix.** A name that has come back after others' trays runs until it has been away for a minute of production. A running name's slot also comes before another's fallback, since a rollback in a product's own tray unloaded the other one.

Before its first return, or after a longer gap, a product still looks like one that has ended. No fix can end that: the nodes have seen the same parts in both cases. To keep a slot and a turn for every former product would refuse rollbacks on lines that have merely changed over. The product's return then costs one load, as the manual says of any unannounced changeover. The scenario "a product that first returns just after its rollback waits as in any changeover" holds it to that.

**Test.** A scenario of `TestChangeovers`: "a rollback amid repeating trays costs no part". Its stations fail the run at any missed part.

**Cost.** With every slot in use, rollbacks go by turns, also for a minute after a product's last tray.
