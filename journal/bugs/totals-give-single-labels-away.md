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

## Another order: an attempt, and why no fix is whole

An earlier argument here said that two agents which share nine labels, and then take one each, must both send ten. That is wrong: they could cut their batches by the agent that first took a label.
So that was built, in a scratch copy of the gate. Each line then holds labels back for each of the two origins. In 200 runs of 100 labels, posted to either agent and copied three labels later,
these many had two totals that differed by one to nine labels:

| Labels | Batches by arrival | Batches by origin |
|---|---|---|
| Two senders | 200 | 0 |
| The same, and one record in 20 reaches an agent after its label | 200 | 200 |
| The same as the first, and one label in 20 is posted to both agents | 200 | 200 |

It was not kept. It mends one of three ways, needs the origin in every stored label and in the index, and keeps up to 18 labels of a line from HQ, not nine.

**No rule by which each agent cuts its own batches mends all three.** Let an agent whose fellow is dead first report at N labels of a line. It must at some N, or no loss reaches HQ. Now cut the two agents apart, and let a sender that
retries give both the same N - 1 labels. Then give each a different one. Each has seen just what a lone survivor sees, so both report, and the two totals differ by one label for another.
HQ could name one sender, but must name the other when that one falls silent, and the case is then the same. Telling the second how many labels HQ has heard of would make that rarer, and was not tried.

HQ learns less than that sounds. It cannot see by how many labels two totals differ, nor which parts they are.

## Why a batch of ten stays open

Totals are exact, so the difference of two is the exact count of the labels between them. If that is zero or all, it tells each label, at any batch size. Holding a batch back until it is mixed would keep from HQ
just the labels of a version that misses every defect. Noise would have to hide a count of ten, and the fleet's proof of such a version rests on 13. `TestABatchDoesNotTellWhatEachOfItsLabelsSaid` is expected to fail.
