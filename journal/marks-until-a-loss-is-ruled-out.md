# Marking until a line has ruled out a loss

## The problem

After a promotion, the baseline's marks are all that keeps a lost defect from the customer. Three things showed that they did not.

- On networks trained on real pictures, 213 of 354 lost defects passed unmarked. Sound versions already fill a cap of 0.5%, and the marks were drawn by lot.
- The manual promised a burst of 50, but a node's credit began at zero and gained nothing during a rollout. Of the first 20 lost defects, 17 passed unmarked.
- A version that loses eight points on one line [is promoted there in two runs of three](bugs/eight-points-on-one-line-are-promoted.md). Making each line wait took the last one from 152 minutes to 687.

## Who says that a line is cleared

| Option | Result |
|---|---|
| A field in the plan | Not built. Each line would cost an epoch, and a plant that is cut off could not lift the cap |
| **Each agent, in its answers to polls** | Built. Nothing is stored. A node caps its marks only while every agent that answers says so, and so marks all under an older agent, or none |
| The same, as part of the poll's view | Dropped before it ran. A node of release 5 would not repeat the new field, and so be answered at once for ever |

A line is cleared at odds of 100 against a loss of 6%, which is the loss that a lift must rule out. The odds bound the chance of ever clearing a worse line at 1%. We did not test against 8% itself, since wrong labels on joint rejects dilute a loss.
A suspicion is any of the existing alarms at odds of 20, on first labels. A false one only costs marks.

With the line at 0.90, the benchmark promoted the version there in 67 of 100 runs, and the line capped its marks in none, over the following day (seed 6171).

## The cap

We replayed the saved scores of the real models through the sampler, on four million parts each. The figures are the shares of lost defects that pass unmarked, if the line has a cap at all.

| Version, and share of defects | 0.5%, by lot | 0.5%, by score | 0.75%, by score | 1%, by score | Parts marked at 1% |
|---|---|---|---|---|---|
| Equal, 0.5% | 1.1% | 0.7% | 0 | 0 | 0.49% |
| Equal, 5% | 32% | 24% | 0.8% | 0 | 0.74% |
| Better, 0.5% | 15% | 11% | 0 | 0 | 0.59% |
| Better, 5% | 38% | 33% | 6.1% | 0 | 0.81% |
| Loses 14%, 0.5% | 23% | 14% | 0 | 0 | 0.66% |
| Loses 78%, 0.5% | 52% | 21% | 9.3% | 1.5% | 1% |
| Loses 14%, 5% | 58% | 46% | 27% | 12% | 1% |
| Loses 78%, 5% | 83% | 77% | 65% | 54% | 1% |

We expected the scores to do most of the work. They help little on a sound version, whose lost defects lie just over the baseline's threshold, like its false rejects. So the default cap rose to 1%.
The last two rows miss the target of 5% under any such cap, since their lost defects alone fill most of it, or more. They rely on the line never being cleared, or on the suspicion.

In one run on real processes, with the better model and 5% defects, none of 61 lost defects passed unmarked after the promotion, and 0.92% of the parts were marked.

Three later pairs of runs used two networks that the rule was not tuned on. None of 377 lost defects passed unmarked, against 117 of 374 on release 5. Two of the pairs ended with glare, which took the promoted version's loss to over half; 0 of 97 and 26 of 110 were unmarked then.
We did not record when each line got its cap, so these runs do not tell the cap's share of the gain from that of the wait for it.

A score is ranked among the node's last 1,000 disagreements. With 200, a flood left a quarter of the very highest unmarked.

## Marks by score bias the labels

The gate takes the labelled parts of a kind for a fair sample of it. Marked by score, they have more than their share of defects. In a test where the lab labels every marked part and half of the rejects, that **withdrew an equal version,** in the plant and at HQ.

| Option | Result |
|---|---|
| Draw half of the marks by lot, and count only those | Not built. It is exact, but discards labels on proven lost defects, and halves the cap |
| Treat an unmarked part as having no second opinion | Not built. The lost parts would jump whenever the cap is lifted, and ring the surge alarm |
| **Count the unmarked parts apart, and take them for good** | Built, as `Counts.OverCap`. The alarms on parts still see all of them |

This understates a loss by the defects among the unmarked parts. No pass or lift rests on such counts: rollouts and holds have no cap. A rollout with `max_recall_drop: off` has one, and so still draws by lot, or its `min_recall` might never be shown.

## What it costs

A line without labels marks all that its baseline rejects, for as long as the version serves. So does a line with hardly any defects. No setting caps that.
Parts without a timely second opinion stay unmarked. Marking them would send up to fifteen parts in sixteen of an overloaded node to the inspectors, and all parts of a one-slot node.

Seven cases of the benchmark, with 4 to 20 runs each on seed 6171, had no wrong decision before or after. Six gave the very same figures. The seventh, with one slot and `min_recall`, shipped in 5,175 minutes instead of 4,615 once [labelled defects counted in full](counts-that-decided.md). On 30 further runs it took 4,575 either way. The benchmark has no scores and no cap, so only the test above covers the bias.

## What a tester found

On real processes, a line got its cap after about 200 labelled defects, and kept it with one agent frozen and with the plant cut off. The cap lifted while an agent caught up after a pause or a lost disk.
When that line then lost a tenth of its defects, 8 of the first 16 passed unmarked, until the suspicion. The hold came some seconds later. Simulated scores are all alike, so this is the case of marks by lot.

Of 23 changes that each removed one rule, ten failed none of the related unit tests. One of those changes next to nothing, and an end-to-end test catches another. The other eight now have tests, among them the reading of release 5's weighted records.

On seed 90417, 13 selections of the benchmark with 4 to 40 runs a case gave the same figures as release 5. No sound version was withdrawn in 200 runs. The benchmark has no frames, scores or cap, so this shows only that the gate's other rules are unchanged.
