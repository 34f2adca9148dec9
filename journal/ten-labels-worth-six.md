# Ten labels that were worth six

`TestHQPoolsALossThatNoPlantCanProveAcrossLeadersAndCuts` failed in a full run: HQ never withdrew the version. Of 36 further runs, with the state printed, 3 failed.

The test labels twelve marked parts in each of two plants, and counts on the fleet's needing 13. But under the default cap the nodes mark only a sample of the disagreements, each with a weight that chance
gives it, and labels with unequal weights count for fewer. In the failing run that we read, the first plant's batch of ten counted for 5.79. We did not see the second plant's figure, which had not been saved.

Only marked parts are labelled here, so the weights are needed, and the test's arithmetic was wrong. It now turns the cap off, so that each label counts for one. Its faults, waits and checks are unchanged. It no longer
takes weighted labels through HQ's pooling on real processes. Where every part is labelled the same weights are a fault of the product, which is [a known issue](bug-far-under-min-recall-keeps-serving.md).
