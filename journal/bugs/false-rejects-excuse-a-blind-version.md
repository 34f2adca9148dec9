# A version that passed every part was never withdrawn

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** With 0.15% defects and 1% false rejects, such a version was still good after a simulated week.

**Cause.** It rejects nothing, so nothing measured the wrong labels, and the allowance took its cap: 20% of the false rejects that it had dropped. That was more
than all defects.

**Fix.** The cap is 0.36% with second looks. Without them it is 6% in a window that loses over half of the defects, and nothing once a line or plant has lately
caught under 2% of them. Where only the allowance stands in the way of a proof, status lists the line and asks for second looks.

**Test.** `TestFalseRejectsExcuseNoBlindVersion`, which fails without any one of the three, and `TestALossThatWrongLabelsCouldExplainIsNamed`.

**Cost.** There is less room for two inspectors who err alike. A line with no defects for hours, on which the version rejects nothing and labels are wrong,
looks blind. Without second looks a partial fall still takes hours.

**Tried and dropped.** Asking for 50 recent defects before a plant counts as blind failed the tester's case on real processes: the cap on `reinspect` left 17
of 100 that count. A plant needs 10 (`TestHQProvesAPlantBlindOnFewDefects`), and a line 50.

The lower cap caused a bug of its own, which the bench found: a model with half the false rejects and 5% wrong labels was withdrawn in one run of 20. While second looks
lag and catch up, a window's allowance rises and falls, and HQ's detector paid each fall to the gamblers who had just joined. In 120 runs of the first 40 minutes its highest
ln E was 5.3, against a threshold of 5.8, and 0.3 before the change. A fall now gives back no more than the losses that go with it, and the highest is 0.5
(`TestAFallingAllowanceProvesNoLoss`).

## A line with few defects

One run of the bench left a blind line in service for a week. The gate's owner, a model, found why. The line had 0.012% defects, so about four labelled ones in ten minutes, wrong labels included.
Those fade before there are 50, so the line never counted as blind. And 6% of its 60 dropped false rejects is 3.6, which excused nearly all four.

| Tried, without second looks | Blind at 0.01% defects, stopped within a week | Faultless on a line without defects, withdrawn |
|---|---|---|
| Before | 7 of 20 in a plant of 4 lines, 0 of 20 in one of 25 | 0 of 20 in either |
| Keep the last 50 defects however old. **Dropped** | 20 of 20 with 4 lines | 20 of 20 with 4 lines |
| Take the plant's measure of wrong labels. **Kept** | 16 of 20 with 4 lines, 20 of 20 with 25 | 0 of 20 in either |

These are scratch runs of one plant on seed 90731, with 2% of labels wrong. The plant's other lines have parts that only the new version rejects, and those bound its wrong labels. A line that rejects and catches next to nothing now uses that bound.
`TestALineThatPassesEveryPartIsStoppedWithinAWeekWithoutSecondLooks` is the run that showed it, and `TestAVersionWithNoFalseRejectsStaysOnALineWithNoDefects` has what the first try broke.

**Cost.** The gate takes such a line's inspectors to err no more than the plant's others. The first form did so wherever the version rejected under a fiftieth of what the old one did. A tester, a model, then had a better version
withdrawn on real processes: it had cured a line's false rejects and caught all of its defects, and that line's labels were wrong eight times as often as the other's. The version must now also catch next to nothing
(`TestALineThatCatchesItsDefectsIsNotHeldToOtherLinesInspectors`, which failed first). On a line with no true defect for hours it can still be withdrawn. That is new, and was chosen as the lesser harm, since a blind version
gives the same counts. The plant's pooled test had the same weakness before. `TestOneLinesCarelessInspectorWithdrawsNoBetterVersion` has both, and is expected to fail.

**What no fix can reach.** A blind version on a line with 0.01% defects and 2% wrong labels gives the same counts as a faultless one on a line with none and 6% wrong. Where no other line measures the wrong labels,
only second looks tell them apart, and status asks for those. `TestABlindLineIsStoppedWhereNothingMeasuresWrongLabels` is expected to fail.
