# A plant's page left out a node in maintenance that judged with a withdrawn version

**Found by.** A model that tested the pages.

**How it showed.** The page said that v2 was out of service, while a node in maintenance that had lost the plant's network judged with it.

**Cause.** The agent passed over any node in maintenance without a fresh report.

**Fix.** As at HQ, maintenance declares a node off until it is heard with the plan that put it there. It is then awaited like any other, and the rest are named as taken to be off.

**Test.** `TestAPlantsRollbackAwaitsOrNamesEachNodeInMaintenance`.

**Cost.** An agent forgets at a restart that it has heard such a node, and then only names it.
