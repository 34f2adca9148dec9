# A held line without labels blocked its wave

**Found by.** A model, on real processes: the wave's recall was 98.4% and its sound lines' 99.5%, and status only asked for more labels.

**Cause.** To pass, unlabelled lost parts count as defects. A blind line has thousands, and its plant's tally included them.

**Fix.** HQ adds up the plant's other lines if an optional line is held, and under a tenth of its disagreements have a label. It does not subtract, since two tallies may be from different reports.
Leaving out only lines with no label at all would end with the first batch of ten. Leaving out every held line would choose lines by their results, and lose the proof that withdraws a version.

**Test.** `TestAHeldLineWithoutLabelsLetsItsWavePass`.
