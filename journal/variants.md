# One version for every kind of PC

## The problem

A fleet's PCs are replaced over years, and each kind needs its own files. Three kinds took three versions, three rollouts and three rollbacks, and no line could mix them.
The runner was installed by hand, outside the gate. [A changed one moved verdicts](scores-that-move.md), and no rollback undid that.

## What a node stores

| Option | Why, or why not |
|---|---|
| Every node stores the whole, and `Load` takes the variant | Simple, but a node of a 61 MB variant would store 198 MB, and each link would carry kinds that its plant lacks |
| A subset of the files, and `Load` takes the variant | Two variants that differ only in their options would have one digest. Whatever goes by digest would mix them up: first scores, answers on references, the compile cache |
| **A subset, with a file that names the variant** | Chosen. Each variant is an ordinary stored model with a digest of its own, and transfer, repair and loading did not change |

Each replica derives the subsets from the whole, so backups hold only that. It costs HQ's disks up to twice the model's size.

## No variant serves on another's evidence

The first plan was a rule at each way by which a line comes to serve: waves, late offers, `--to`, `--initial`, a new line, a spare, a restore. Each that we forgot would have been a silent hole.
Instead a version's record keeps a basis for each variant, the plan repeats whether there is one, and **a node marks every verdict of a variant that has none.** The rest only sees to it that a sound variant gets its basis in time:
the default canaries and each shadow cover every variant, and a wave waits for the passes. A spare of a new kind needs no command if it also runs a baseline that has passed, since its marked parts get labels, and those pass its variant.

| How HQ learns what a variant has shown | Why, or why not |
|---|---|
| Tallies by line and variant | HQ could pool plants. But labels leave a plant in batches of ten, so a line of five kinds would hold back up to five times as many, and each queue, receipt and record would need another key |
| **The plant tests, and says what has passed** | Chosen. It is how holds are lifted already |

A pass in any of 24 plants would give a bad variant 24 chances. So while a rollout requires nodes of the variant, only the plants that do so before it first serves can pass it.
The pass is of the limit on lost defects. A variant's false rejects count only with its line's, since a plant does not know when a person has accepted a rise.

A plant counts only rejects by machine. A line with few defects passes partly on its good parts, so each variant gets as large a share of those as it has of the baseline's rejects. An equal share would have cleared a node that judges nothing.

**What it costs.** A mixed line needs its ten labelled defects for each variant. A standby of its own kind that gets no parts keeps its line waiting until a person decides.

`kestrel lab bench gate --match "Five kinds"` has a fleet of five kinds. With second looks and seed 7611, a variant that misses half of the defects gave verdicts in 0 of 100 rollouts, and one that loses eight points on a tenth of the nodes was promoted in 0 of 100.
A sound version shipped in 24 of 24, in a median of 154 minutes. That is too few runs to show that under 1% are withdrawn. The bench lets every node run the shadow.

## A node whose tags change

Unloading the old variant at once would take a whole line out for a slip in its tags. So the old one serves until the new one has loaded, and stays if that load fails. A node with one slot takes a turn, as for any swap.

## What a runner compiles

The cache lies beside the model in the store, so nothing else has to clean it up. A failed load empties it, or a file that a power cut left half written would fail every load.
We do not empty it when the runner's files change, since an update of the C library would then cost a compile at the next boot. The node only assumes the worst when it says whether its fallback is ready.

## On real runners

One line of three nodes judged 40 parts a second on a busy machine. It went from the host's runner to a version that brought ONNX Runtime 1.24.2, to one that brought 1.26.0, and back, which took 90 ms.
Then it took a version with two variants, OpenVINO 2026.4 on one node (137 MB) and ONNX Runtime 1.26 on two (61 MB), and rolled that back in 118 ms. None of 5,743 parts was unjudged or late.
No GPU was tried, so the cache options that `kestrel-onnx` gives to TensorRT and to its OpenVINO provider have never run.

## What a tester found

A model followed the manual on real processes, with ONNX Runtime 1.24 and OpenVINO on one line, and tried 35 faulty folders. It also ran faults in virtual time. Four things broke:

| What | Mend |
|---|---|
| A spare of a new kind compared its variant with the last version's variant for that kind, which had never been tested either. Both missed 60% of the defects, so it passed after 40 s and marked nothing | A line's labels count for a pass only beside a baseline that has a basis on those nodes. A rollout with no such canary asks a person. The cost: that spare now marks its verdicts until the next version |
| A retagged node that restarted before its download had ended ignored the variant on its disk. With the link cut it went back two versions, and with no older one it would have judged nothing. It also deleted its parked names' variants at once, so a changeover waited for the link | It keeps and loads the old variant until it has the new one |
| Failures were counted by version, so those of a wrong variant kept the right one resting, for up to 17 hours | Another variant starts with a clean record |
| A line whose odd PC came last ran the shadow on all of its nodes, so none kept the fallback | That PC takes another's place |

Comparing the spare's recall with its line mates' would have let it pass by itself, but a plant does not count missed defects by machine.

**What held.** A damaged runner, a damaged cache, a tuning, a retag during a rollout, a set's rollback, HQ's loss of all disks with a restore, and an upgrade from release 5 one machine at a time. None of 37,954 parts on the real runners was unjudged, and 19 were late on a crowded machine.

**Rules without a test.** Of 27 rules that were taken out in turn, nine left the tests of variants passing. Among them were the wave's wait for a pass, and a mixed line's need of labels for each variant. Each has a test now.

**Left as it is.** While an agent fetches one variant, the nodes of the next can say that they cannot get the model from any source. A fleet file may give a node tags that fit no variant of its fallback, and a rollback then sends it one version further back.
Agents keep only the variants that the tags choose now, so a node that loses its disk just after a retag waits for the link.
