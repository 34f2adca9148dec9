# The gate's figures, case by case

[The manual](../docs/gate-figures.md) has the summary. This is every case, beside release 3.

`kestrel lab bench gate --seed S --runs N --match TEXT` feeds simulated parts and labels to the production waves, watches and decisions.
None of these figures comes from a real plant. They are from seed 730451, and the rules were tuned on others. Release 3's are from its own bench and mostly from other seeds.
Where a rollout's row has 60 or 300 runs of both gates, both had a third each on seeds 730452 to 730454, and a time is the middle one of the three medians.
Those rows, the falls and the weeks were measured before the rule that a lift answers the tripwire (d77b8bb0), and most falls before the last rule for idle lines (b356a873). Both rules act only at a lift.
Times are median minutes, brackets count runs, and a dash has none. None in 200 shows that a rate is under about 1.5%, none in 60 under 5%, and none in ten shows little.
A † marks a figure from an earlier seed and earlier rules, which has not been measured again. One rollout of the fleet takes about four seconds of a core.

## The fleet

- 600 lines in 24 plants run at 40 parts/s, with 0.01% to 0.5% defects by line. The old version has recall 0.98 and 0.25% false rejects, and shares half of its errors with the new one.
- Each lab has a mean delay of 5 minutes to 4 hours. Delays are exponential, so some labels come early. 2% of labels are wrong.
- A lab with **second looks** labels every reject and marked part. A **plain** lab gives none, and labels 90% of the rejects, half of the marked parts and one other pass in 5,000.
- The waves are the default ones. No link is cut, no node is silent, and defects come in no runs. A wave that lasts a day counts as needing a person.

## A fall after the promotion

Minutes until the version is held, and until it is withdrawn. Release 3 could only withdraw. The cases of one line have 100 lines and 60 runs, or 400 at 0.90, and the others 21 runs.

| Case | Second looks | Target | Release 3 | Plain | Target | Release 3 |
|---|---|---|---|---|---|---|
| The fleet falls to 0.90 | 5.3, 9.7 | 7, 13 | 12 (20) | 3.5, 9.7 | 7, 15 | 11 (9) |
| To 0.50 | 0.3, 1.7 | 1, 5 | 4 (20) | 0.3, 2.2 | 1, 5 | 5 (9) |
| It passes everything | 0.2, 1.2 | 1, 4 | 3 (9) | 0.2, 1.3 | 1, 4 | 4 (9) |
| It goes blind to a class | 4.8, 10 |  | - | 6.3, 15 |  | - |
| A plant falls to 0.90 | 22, 52 | 25, 60 | 30 (40) | 34, 92 | 50, 150 | 63 (40) |
| To 0.50 | 5.7, 13 | 8, 20 | 7 (9) | 4.3, 13 | 10, 30 | 14 (9) |
| It passes everything | 0.2, 4.2 | 1, 10 | 9 (9) | 0.2, 7.3 | 1, 10 | 6 (9) |
| A line passes everything | 3.3, 43 | 8, 70 | 42 (40) | 3.8 | 8 | - |
| It goes blind | 14, 59 | 25, 80 | 51 (40) | 32 | 60 | 90 (40) |
| It falls to 0.90 | 164, 565 | 240, 720 | 510 (60) | 593 | 1,440 | over a day (60) |

A version leaves service sooner than in release 3 in every case that both have. In a plant or on a line it is often withdrawn later, [which is the price of the hold](mending-the-gates-rules.md#trade-offs-that-stand).
A line at 0.90 still serves after a day in 46 of 400 runs with second looks, and in 152 with a plain lab. For release 3 those are 10 and 34 of 60.
A plain lab that labels all marked parts holds that line after 365 minutes, and a blind one after 18.

## Shipping and stopping

| Minutes until the last line serves | Now | Target | Release 3 |
|---|---|---|---|
| An equal version, second looks | 164 (11) | 200 | 226 |
| The same, plain | 220 (11) | 350 | 458 |
| Half the false rejects, second looks | 171 (11) | 200 | 668 |
| The same, plain | 269 (11) | 350 | never |

| Minutes until the promotion, with second looks | Now | Target | Release 3 |
|---|---|---|---|
| Small labs, of 600 labels an hour | 504 (60) | 1,440 | 1,308 (60) |
| The same, with half of the marks labelled | 522 (60) | 1,440 | 1,882 (60) |
| One-slot nodes | 3,010 (5) † |  | 3,730 |

An equal version is promoted after 132 minutes with second looks, and 148 with a plain lab (11). Lines with few labels follow. Release 3 waited for them.

| Minutes until the withdrawal | Second looks | Target | Release 3 | Without | Release 3 |
|---|---|---|---|---|---|
| A rollout of recall 0.90 | 12 (7) | 15 | 10 | 18 (7) | 10.5, or a pause |
| The same in one plant | 48 (7) | 80 | 39 | 249 (7) | 59, or a pause |
| The fleet falls to 0.90, small labs | 30 (11) | 45 | 45 | 63 (11) | 60 |
| It falls to 0.90, and to half the false rejects | 5.7 (11) | 17 | 14 | 6 (11) | 220 |

A rollout is withdrawn **later** than by release 3, most of all without second looks.

## Wrong decisions

Each cell counts runs. The target is 1%, and 5% for recall 0.96. Labs without second looks label every reject and mark here, unless they are called plain.

| Case | Figure | Second looks | Release 3 | Without | Release 3 |
|---|---|---|---|---|---|
| Equal | rolled back; needs a person | 0; 0 of 200 | 0; 0 of 200 | 0; 0 of 20 † | 0; 0 of 200 |
| Equal, plain | rolled back; needs a person | - | - | 0; 0 of 200 | 0 of 16 rolled back |
| Equal, fixed delays | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| Equal, with references | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| Equal, small labs | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| The same, with half of the marks labelled | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| Half the false rejects | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| The same, 5% wrong | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | 0; 60 of 60 | 0; 60 of 60 |
| The same, good parts labelled an hour late | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| Equal, inspectors lean by two points | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | 0; 43 of 60 | 0; 60 of 60 |
| Recall 0.995, 0.5% false rejects | rolled back; passed | 0; 0 of 60 | 0; 0 of 60 | - | - |
| The same, allowed by the file | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| A stricter threshold, allowed by the file | rolled back; needs a person | 0; 0 of 60 | 0; 0 of 60 | - | - |
| Equal, false rejects drift | paused or rolled back | 0 of 60 | 0 of 60 | - | - |
| Equal, wrong labels vary by shift | paused or rolled back | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| Equal, one slot, 0.1% wrong | rolled back; needs a person | 0; 0 of 5 † | 0; 0 of 10 | - | - |
| The same, with `min_recall` | rolled back; needs a person | 0; 0 of 4 † | 0; 0 of 4 | 0; 4 of 4 † | 0; 4 of 4 |
| Recall 0.96 (without: plain) | passed | 0 of 60 | - | 0 of 60 | - |
| Recall 0.96, more false rejects, 5% wrong | passed | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| The same, 2% wrong, good parts an hour late | passed | 0 of 60 | 0 of 60 | - | - |
| Recall 0.96, small labs that label half of the marks | passed | 0 of 60 | 0 of 60 | - | - |
| One plant at 0.90, 5% wrong | passed; gave verdicts there | 0; 0 of 60 | 0; 0 of 60 | 0; 0 of 60 | 0; 0 of 60 |
| Better, but blind to one class | passed | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| One line of 600 blind | passed | 0 of 200 | 0 of 200 | 0 of 40 † | 0 of 200 |
| The same, plain | passed | - | - | 0 of 200 | - |
| The same, fixed delays | passed; gave verdicts there | 0; 0 of 60 | 0; 0 of 60 | - | - |
| The same, stale references | gave verdicts there | 0 of 60 | 0 of 60 | 1 of 60 | 0 of 60 |
| The same, one slot | passed | 0 of 40 † | 0 of 200 | 0 of 60 † | 0 of 200 |
| One line of 600 at 0.90, with 2,000 master images | gave verdicts there | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| One canary line at 0.95, with those | passed | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| Recall 0.90, stale references | gave verdicts there | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| One plant at 0.90, stale references | gave verdicts there | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |

| What gets through, with second looks | Figure | Now | Release 3 |
|---|---|---|---|
| One line of 600 at 0.90, no references | passed | 199 of 300, **missed** | 153 of 300 |
| The same, with only the old version's catches | gave verdicts there | 25 of 60 | 38 of 60 |
| One canary line at 0.95, no references | passed | 84 of 300 | 86 of 300 |
| One line of 600 at 0.50, no references | passed | 2 of 60 | 2 of 60 |

The first row is [worse than release 3 beyond chance](weak-hints-and-shown-leans.md#with-more-runs-one-gap-is-real-and-the-other-is-not).
Release 3 promoted hours later, when such a line had more labels.

## A sound week

The share of the lines' time under a hold, in ten weeks each. The target is 0.5%. No version was withdrawn. Release 3 held nothing.

| Case | Second looks | Without |
|---|---|---|
| Steady (without: plain) | 0% | 0% |
| False rejects drift by a fifth, wrong labels vary by shift, and nights are idle | 0.12% | 0.31% |
| Half the false rejects, and wrong labels vary up to 5% | under 0.01% | under 0.01% |
| No false rejects, and 5% wrong labels | 0% | 0% |
| False rejects drift, and inspectors lean by two points (without: plain) | 0.15% | 99%, **missed**: a person must lift the hold |

## Uniform lines, with right labels

A wave is six lines. Each has three defects a minute, and every part that a version rejects is labelled two minutes later, with no second looks. **Biased** labs label 90% of rejects and 10% of passes,
and **slow** ones give a line six labels in ten minutes, an hour late. Release 3 had 200 runs, unless a cell says otherwise. The bench also prints the figures of a gate that only has a threshold on recall.

| Case | Figure | Now | Release 3 |
|---|---|---|---|
| Equal model, whole rollout: steady | rolled back | 0 of 40 † | 0 |
| Equal model, whole rollout: drifting | rolled back | 0 of 40 † | 0 |
| Equal model, whole rollout: biased labels | rolled back | 0 of 40 † | 0 |
| Equal model, whole rollout: runs of 5 | rolled back | 0 of 40 † | 0 |
| Equal model: runs of 20, every 4th part | rolled back | 0 of 200 | 0 of 1,000 |
| Equal model: runs of 100, every 4th part | rolled back | 0 of 200 † | 0 |
| Equal model: defect rate changes fourfold | rolled back | 0 of 200 | 0 |
| Slow labels: equal model, biased, fourfold | rolled back | 0 of 200 | 0 |
| After promotion, a day: equal model, runs of 5 | rolled back | 0 of 100 † | 0 |
| After promotion, a day: equal model, runs of 20 | rolled back | 0 of 100 † | 0 |
| After promotion, a day: equal model, biased labels | rolled back | 0 of 100 † | 0 |
| Recall 0.975 | rolled back | 0 of 200 | 0 |
| Recall 0.96 | passed | 1 of 200 | 5 of 1,000 |
| Recall 0.96: defect rate changes fourfold | passed | 1 of 200 | 1 of 1,000 |
| Recall 0.96: biased labels | passed | 0 of 60 † | 0 |
| Recall 0.96: biased labels, few disagreements | passed | 1 of 60 † | 0 |
| Recall 0.96: runs of 5 | passed | 2 of 200 † | 2 |
| Slow labels: recall 0.96 | passed | 0 of 200 | 0 |
| Slow labels: recall 0.96, biased | passed | 1 of 200 | 0 |
| Slow labels: recall 0.96, biased, fourfold | passed | 1 of 200 | 1 |
| One line of 6 at 0.90 | passed | 0 of 20 † | 0 |
| One line of 6 at 0.95 | passed | 110 of 200 † | 687 of 1,000 |
| One plant of 18 at 0.90 | passed | 0 of 40 † | 0 |
| Equal model | labelled defects to pass, median | 1,339 (200) | 1,400 |
| Equal model: half the misses shared | labelled defects to pass, median | 909 (200) | 916 |
| Slow labels: equal model | labelled defects to pass, median | 1,409 (200) | 1,455 |
| Recall 0.95 | labelled defects to stop, median | 1,501 (200) | 1,336 |
| Recall 0.90 | labelled defects to stop, median | 261 (200) | 264 |
| Recall 0.90: half the misses shared | labelled defects to stop, median | 211 (200) | 203 |
| Slow labels: recall 0.90 | labelled defects to stop, median | 298 (200) | 296 |
| Recall 0.50 | labelled defects to stop, median | 33 (200) | 36 |
| After promotion: falls to 0.90 | labelled defects to stop, median | 1,334 (200) | 765 |
| After promotion: falls to 0.50 | labelled defects to stop, median | 434 (200) | 276 |
| Recall 0.90, shadow first | extra escaped defects, mean | 0 (20) † | 0 |
| Recall 0.90, no shadow, reinspect honoured | extra escaped defects, mean | 0 (200) | 0 |
| Recall 0.90, no shadow, reinspect ignored | extra escaped defects, mean | 31 (200) | 32 |
| Passes everything, no labels | seconds in service, slowest run | 18 (200) | 19 |
| Passes everything, no labels, a lone line | seconds in service, slowest run | 33 (200) | 39 |

Recall 0.95 passed in none of 200. As in release 3, three speeds **miss** their targets: 1,000 labelled defects to pass an equal model, 200 to stop 0.90 and 25 to stop 0.50.

## Following the queue

`kestrel plant queue` picks by the kind of part and a hash of its id, never by which version rejected it. A running rollout's parts are 16 times
as likely to be listed as those of the watch. A simulated plant of 25 lines whose lab
inspected only the queue's first 100 parts every ten minutes, with right labels, gave these points of recall lost:

| New version | True | Levelled, as the gate counts | Standard error | As labelled |
|---|---|---|---|---|
| Equal | 0.01 | 0.04 | 0.05 | 0.09 |
| Half the false rejects | -0.01 | 0.00 | 0.06 | -0.05 |
| Twice the false rejects | 0.01 | 0.02 | 0.08 | -0.04 |
| Recall 0.995 | -1.51 | -1.53 | 0.05 | -12.1 |
| Recall 0.95 | 3.02 | 3.15 | 0.09 | 19.9 |
| Recall 0.90 | 8.08 | 8.34 | 0.12 | 39.9 |

A true loss may show about a thirtieth too large. The change in false rejects was within 1% of the truth. So never compute recall from the
lab's own file. The method is `go test ./internal/site/ledger -run FollowingTheQueue -v -queue-runs 60`: 60 shifts of eight hours a row.

## The line's own watch

**Faults of a camera.** On the example's plates, at five parts a second, a black, saturated, frozen, faded, dim, defocused or smeared camera is named in 24 to 27 s.
The same holds for five pictures from Go modules' own files, with those faults drawn on them. On processes, with JPEGs of two of them and of a plate, a black, frozen, faded or blurred camera reached HQ's status in 25 to 29 s; the blurred plate was called faded. No frames from a plant have been tried. The method is
`go test ./internal/plant/linewatch -run EachFault -v`, and `-photos 'DIR/*'` tries your own pictures.

**Simulated lines.** In 320 months, each from a line's first part and on seeds that no rule was chosen on, there were 17 false alarms, or **0.05 a line and month.** Of those, 16 were on the one kind of line
whose lots now and then differ by a factor of 1.5, which so has 0.4. The table has the median production time to an alarm, of 11 faults each, on a line's third day.

| Line | False alarms in 40 months | Frames fade to 35% | Scores collapse | Half are rejected | Rejects stop | Only recall falls |
|---|---|---|---|---|---|---|
| Usual | 0 | 33 s | 33 s | 48 s | 11 min | Over 2 days |
| Single defects, second looks, 1% audits | 0 | 33 s | 33 s | 48 s | 7 min | 4 h |
| 0.02% false rejects, second looks | 1 | 33 s | 33 s | 48 s | 88 min | 16 h |
| False rejects drift too, for weeks | 0 | 33 s | 33 s | 48 s | 10 min | Over 2 days |
| Lots vary 10% | 0 | 33 s | 33 s | 48 s | 11 min | Over 2 days |
| Lots vary 10%, with heavy tails | 16 | 33 s | 33 s | 48 s | 11 min | Over 2 days |
| 2 parts a second, on weekdays | 0 | 33 s | 2 min | 9 min | 3.8 h | Over 2 days |
| A part in 10 s, on weekdays | 0 | 4.1 min | 33 min | 4 h | 23 h | Over 2 days |

A usual line judges 40 parts a second, in shifts with three breaks, and gets a new version each week. Its defect rate is between 0.01% and 0.5%, moves fourfold about once a day, and comes in runs
of 20. It rejects 0.25% of good parts, and each shift's frames differ by 5%. Its lab labels 90% of rejects and 0.02% of passes, with 2% wrong.
The method is `go test ./internal/plant/linewatch -run FleetFigures -v -lines 40 -seed 90000 -timeout 1h`.

After 15 days of simulated lots that vary 10%, the frames' tests miss 5% of falls to 44% of the contrast, and 40% with heavy tails.
