# Ten labels that were worth six

`TestHQPoolsALossThatNoPlantCanProveAcrossLeadersAndCuts` failed in a full run: HQ never withdrew the version. Of 36 further runs, with the state printed, 3 failed.

The test labels twelve marked parts in each of two plants, of which a batch of ten leaves each, and counts on the fleet's needing 13. But under the default cap the nodes mark only a sample of the disagreements, each with a weight that chance
gives it, and labels with unequal weights count for fewer. In the three failures the first plant's batch counted for 5.24 to 5.79, and in two passes for about 9. The second plant's figure had not been saved, so the shortfall is inferred.

Only marked parts are labelled here, so the weights are needed, and the test's arithmetic was wrong. It now turns the cap off, so that each label counts for one. Its faults, waits and checks are unchanged, and 40 of 40 runs passed. It no longer
takes weighted labels through HQ's pooling on real processes. Where every part is labelled the same weights were [a fault of the product](bugs/far-under-min-recall-keeps-serving.md).

**The cap stays off.** Mending that fault changes nothing for this test: it labels only marked parts, and for those the weights are right. A variant under the default cap labelled one marked part and
eleven unmarked ones, which it found by the simulated model's own rule. It failed two of three runs on a busy machine, and was dropped. The sums were not saved, so the cause is not known. One heavy mark among ten labels may still outweigh them. And only a mark shows a station that a part had a second opinion, and a busy node skips some.
One such part among the eleven is a passed part whose only label says defective, and then its whole window counts for nothing. `TestHQPoolsLabelsOnASampleOfMarks` takes weighted labels through HQ's watch instead, with no processes.
