# Checking the promises again

A model that wrote none of the code checked a record of clients' requests against the promises, at commit db559c2a. It ran many labs at once on four shared cores, so its timeouts prove little.

| Run | Result |
|---|---|
| Seed 20931, stopped after 22 of 39 scenarios | 12 were clean. Two breaches were real, and are fixed: [orphaned labels](bugs/late-shipment-orphans-labels.md) and [a newer file that did not stop a node](bugs/node-starts-on-newer-marks.md). A rewound agent took an opposite label, which reads as [this bug](bugs/label-without-its-record-stands-against-nothing.md). Six breaches look like starvation, and one like an outdated expectation. Four scenarios did not finish |
| One storm again, with that seed | Clean |
| Seed 20935 | Two scenarios were clean, one after a timeout. Five were stopped |
| Several products, seed 20932 | Failed. Two kinds of breach look like starvation, and two of three others like the harness. The third is unexplained |
| Lost replies, and random steering with seed 20933 | Clean |
| A hundred rollouts at once, seed 20934 | No progress under that load, so no result |

Another upgraded a fleet of release 4 to that commit and back under traffic, with rollbacks and revocations at every stage. All 5,381 parts were judged, and it found nothing lost. Over 200 power cuts on ext4 and XFS lost nothing either.

## At commit bf455da9

A third model ran the check on eight cores of its own. **It has not passed since the fixes, and is due again after the last.**

| Run | Result |
|---|---|
| Seed 91427 | 139 promises held, 8 broke and 6 were not exercised. Two breaches were real: `quality` counted too many parts, and lost a version's counts after a plant's own rollback. Both are fixed |
| Several products, seed 91428 | 26 held, one was not exercised, and one broke: status leaves out a resting product's routine wait for labels. The unexplained breach of seed 20932 did not recur |
| Five scenarios with a corrected checker, seed 91429 | No breach by the product, and the six promises held. One scenario was starved |
| Machines that miss many commands, four seeds | No breach by the product. One by the checker, which takes the target of `--to` for good on lines that did not get it |

The tester put the other six breaches of seed 91427 down to the checker, which was written for release 4, and corrected a copy:

- A file's shadow wave needs fresh reports from all of a line's nodes, and the candidate on half.
- `rollback --to` exits 1 if it leaves lines out.
- A line may begin to serve during a restore, if its labels end its wait.
- A revoked agent is not awaited.
- A 503 for overload is no swap. Six parts did go unjudged before the node gave up a slow candidate.
- Status is not compared with verdicts that queued for over 0.5 s. That is an easing: the record cannot prove that status was right.
- Its sender drops a retired line's labels, for which an agent refuses the whole batch.

## At bf80dcbf

Another model, which had written none of the code, ran the check beside other labs. It was not repeated after the later fixes.

| Run | Result |
|---|---|
| Seed 104401 | 144 promises held. The tester put P29, P38 and P44 down to the checker. `steering` did not finish |
| Products, seed 104402 | 26 held. [P187 broke](bugs/status-omits-a-resting-hold.md), and P263 was put down to the checker |
| Five scenarios with a reviewed copy, seed 104404 | 80 held, and none broke |
| A hundred rollouts, seed 104403 | 90 were promoted, and ten lacked slots. Their rollbacks [stopped lines](bugs/hundred-rollbacks-stop-lines.md) |

It accepted five of the corrections above, two of them narrowed, and rejected those of P17, P65 and P187 as easings. Seed 91427's breach of P65 is unexplained.

At bf80dcbf, 393 of the 407 older cases passed. Two show the first tray's limit, and four had been given up before release 4. Seven are outdated or race in their set-up, and their corrected copies pass. The last, `changeover-withdraws-a-sound-version-everywhere`, [is outdated too](bugs/waived-shadow-disarms-the-tripwire.md), but a new copy that lifts the line's hold still failed.

## At d683b64a

A further model, which had written none of the code, ran the reviewed copy on six cores of a busy machine.

| Run | Result |
|---|---|
| Seed 51908, 842,442 verdicts | 150 promises held, P20 was not exercised, and two broke. P17: a node with no fallback loaded refused parts for one load, while its peer served, which the tester took for the design. P74: the scenario had discarded both disks that had the label. The self-test missed one of its 202 planted faults |
| Products, seed 51907 | 27 held, and [P187 broke](bugs/status-omits-a-resting-hold.md), which has since been fixed |
| The tester's own random operators and faults, five seeds | No breach in 120,593 verdicts |

The same tester found five bugs by reading, and showed each on real processes. No run of the check had shown them.

## After the later fixes

At c8bb566a, 127 of the 128 fault scripts passed, beside the whole test suite. Their controls were not run. The other, `former-products-model-passes-parts-unmarked`, stops in its set-up, since publishing now refuses its model.

At 3b1060c2, a further model ran the check of several products on seed 60312. 27 promises held. It put P263 down to the checker, which wants exit 0 where the promise says 1. Only the rule for an excused line on a way back has changed since.
