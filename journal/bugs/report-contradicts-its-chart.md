# A rollback's report contradicted its chart

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** It cited 188 labelled defects, above a chart that said that no labels bore on it.

**Cause.** A plant sends its proof, but no more totals once HQ has withdrawn the version. The chart took what HQ lacked for what did not exist.

**Fix.** The chart says that no labels have reached HQ, and the report says why. The totals can still lack the last labels: we did not try to send them after the withdrawal.

**Test.** `TestAReportSaysThatItsChartsMayLackTheLabelsOfAPlantsOwnProof`, in a browser.

**Cost.** None.
