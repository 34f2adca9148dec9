# Four small faults in setting HQ up

**Found by.** Models that tested access and the operator's tools, on real processes.

**How it showed.** An unquoted secret that begins with `*` was repeated in the error about its file. `hq init` took one address twice. A replica whose list had another length advised a restore, which cannot change the number. The sample for Prometheus had HQ's port for agents and nodes.

**Cause.** Each was an oversight of its own.

**Fix.** The error names only the line, `hq init` refuses, and the advice and the ports are corrected.

**Test.** `TestAClusterIsNotFoundedWithOneAddressTwice` and `TestAnErrorRepeatsNoSecretThatBeginsWithAStar`, both written with the fix. The advice and the ports have none.

**Cost.** None.
