# Excusing the only canary's shadow node stopped the second wave for ever

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** In a small fleet, the canary's shadow node died and was excused. The wave then had no line to judge, and called nobody.

**Cause.** `Targets.Leads` let the other lines lead only if the third wave had no required node. That wave still required the canary's other node,
which runs nothing in shadow.

**Fix.** It looks at the first wave, whose required nodes are just those that run the candidate in shadow on the canaries.

**Test.** `excused_canary.txtar`, which failed first.
