# HQ could read single labels from a plant's totals

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** Of 26 steps between totals on the link, 22 were under ten labels, and three labels could be read.

**Cause.** Counts left at whole tens, sums whenever they were asked for, and a plant's totals at other moments than its lines'.

**Fix.** Each line keeps the labels since its last whole batch. To let totals out, the watch takes those back, weighs, and counts them again. So counts, sums,
doubts and the plant's totals all rest on the same batches.

**Test.** `TestTalliesMoveInBatches`. It was written with the fix, and seen to fail with the fix taken out.
`TestTwoAgentsTotalsHideLabelsThatCameInAnotherOrder` is expected to fail: agents that get labels in another order still cut their batches differently.

**Cost.** HQ lacks up to nine labels of each line and wave, where it lacked nine of each plant. The watch weighs its windows twice, which was 30% of one
profiled bench run.

**Tried and dropped.** Two ways were dropped on paper. Weighing at every tenth label would make a rebuild take far too long. Not counting labels until their
batch is whole would blind the plant's own watch to 225 labels.

**Why another order stays open.** This is an argument, and nothing was built. Two agents share nine labels, lose each other, and each takes a tenth. Neither can tell that from its fellow's death,
after which it must go on sending, or no loss would reach HQ. So both send ten, and the difference is that of two labels. A common order, or one sender, fails in just that case.
Either would make it rarer. But a common order must hold each batch back until no earlier label can come, and a second agent that sends no totals could not vouch for its nodes' counts.

**Why a batch of ten stays open.** Any exact count tells each label when all ten agree, and so does the difference of two running totals at any batch size. Only noise hides that, and the gate's bets would have
to allow for it. `TestABatchDoesNotTellWhatEachOfItsLabelsSaid` is expected to fail.
