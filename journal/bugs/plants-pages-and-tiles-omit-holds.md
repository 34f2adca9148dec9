# A plant's pages and its tile omitted holds and alarms

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** A line that waited for labels after a promotion read as current. The tile of a plant with a blind camera or a hold looked healthy, and one said "2 pending" for three nodes.

**Cause.** The pages listed only the holds of alarms. A tile looked only at machines, and at their first group.

**Fix.** Both rooms list all of a plant's holds. A tile adds blind lines and held versions, and counts all nodes in the worst state.

**Test.** `TestAPlantsPagesShowThatItsLineWaitsForLabelsAfterAPromotion` and `TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff`, in a browser, and `TestATileCountsPendingNodesWhateverEachWaitsFor`.

**Cost.** None.
