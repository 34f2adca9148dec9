# Checking the promises again

A model that wrote none of the code checked a record of clients' requests against the promises, at commit db559c2a. It ran many labs at once on four shared cores, so its timeouts prove little. **The check has not passed since the fixes, and is due again on a quiet machine.**

| Run | Result |
|---|---|
| Seed 20931, stopped after 22 of 39 scenarios | 12 were clean. Two breaches were real, and are fixed: [orphaned labels](bugs/late-shipment-orphans-labels.md) and [a newer file that did not stop a node](bugs/node-starts-on-newer-marks.md). A rewound agent took an opposite label, which reads as [this bug](bugs/label-without-its-record-stands-against-nothing.md). Six breaches look like starvation, and one like an outdated expectation. Four scenarios did not finish |
| One storm again, with that seed | Clean |
| Seed 20935 | Two scenarios were clean, one after a timeout. Five were stopped |
| Several products, seed 20932 | Failed. Two kinds of breach look like starvation, and two of three others like the harness. The third is unexplained |
| Lost replies, and random steering with seed 20933 | Clean |
| A hundred rollouts at once, seed 20934 | No progress under that load, so no result |

Another upgraded a fleet of release 4 to that commit and back under traffic, with rollbacks and revocations at every stage. All 5,381 parts were judged, and it found nothing lost. Over 200 power cuts on ext4 and XFS lost nothing either.
