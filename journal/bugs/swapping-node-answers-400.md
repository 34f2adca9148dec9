# A node that was swapping answered 400 to a station that asked only for a model's outputs

**Found by.** A tester of the clients and connectors, a model that had written none of the code, from reading.

**How it showed.** The station gave the part up, although a mate could have judged it. The same tester read that `"data": null` beside
`binary_data_size` got 400.

**Cause.** The outputs were checked against a node with no model. JSON's null was taken for data.

**Fix.** The node answers 503 unless it served both before and after the check. Null is no data.

**Test.** `TestANodeThatSwapsSendsOnAPartThatAsksOnlyForTheModelsOutputs` and `TestDataThatIsNullIsNoData`, which failed first.

**Cost.** None.
