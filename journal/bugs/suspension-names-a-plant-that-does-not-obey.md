# A rollback without a majority named a plant that did not obey

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** In mid-upgrade the answer said that a plant obeyed, and its nodes of release 1 stayed on the version.

**Cause.** Such nodes get no suspension, since they could not lift it, but their agent confirmed the order.

**Fix.** The agent says that it has such nodes, and the answer says to run `plant rollback` there. To withhold the confirmation would have made the
replica send the order without end.

**Test.** `TestAPlantWithNodesOfTheFirstReleaseIsNotSaidToObeyASuspension`.

**Cost.** None found.
