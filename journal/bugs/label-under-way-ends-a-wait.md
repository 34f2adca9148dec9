# A label that was under way ended the wait on a small loss

**Found by.** The control of a tester's script on [the leader's clock](../the-gates-leads.md), which had failed once. A model ran it again.

**How it showed.** A line had lost 5 of 65 labelled defects, and its wave waited. With no further defect, the wave passed about 40 s later, in 6 of 6 runs.

**Cause.** The odds of a loss count a missing label in the version's favour, as a proof must. So each new false reject lowered them until its label came, in the test to 1.03 where 1.10 is needed. A wave passes at the first such look.

**Fix.** A decision that can be undone also reads the counts without up to three unlabelled rejects, and takes the higher odds.

**Test.** `TestALabelThatIsUnderWayEndsNoWaitOnAHint`. The script and its control then passed once each.

**Cost.** A few more waits on chance, early in a line's labels.

**A wrong guess.** I first blamed the allowance for wrong labels, which grows with the old version's false rejects. A copy of the script without those failed in 4 of 4 runs.

**Not taken.** Reading all labels as counted. A lab that labels rejects more often than marked passes would then give every equal version a hint.
