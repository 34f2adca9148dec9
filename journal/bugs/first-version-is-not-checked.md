# A version that came without a rollout escaped the checks of a load

**Found by.** A tester of the fixes for [training mode](pytorch-training-mode.md) and [planes of classes](segmentation-read-across-pixels.md), a model.

**How it showed.** Both checks ran only for a candidate. A fleet's first model comes with `--initial`, and was served whatever it was.

**Cause.** A node could not tell a version's first load from that of one which has served since before the checks.

**Fix.** [The decoder `strict`](broken-jpegs-are-judged.md) is that fact, for models that take pictures: no such version is older than the checks. They now run at its every load, and the runner is told so.
I did not reuse `KESTREL_CANDIDATE`, since runners may add any new check under that.

**Test.** `TestAVersionWithTheStrictDecoderIsCheckedAtEveryLoad`, which failed first for both faults.

**Cost.** A line whose first model has such a fault gets no verdicts, where it got wrong ones. A model that gives rows of several classes on protocol 1 loads twice each time, also in a rollback.
If such a version began to serve under an older runner, a newer runner refuses it, so the changelog says to copy the runner first.

**Models without pictures** have no decoder. Marking their `model.json` would give one folder two digests, so that a rollback no longer withdrew both. So HQ records the
fact instead: files that are new to it are `checked`, and plans list them. A node checks such a version until it has loaded on some node of the line. One that has loaded is spared, since a
node of release 2, or an older runner, may have taken it, and it may be all that the line has. That also keeps the second load out of an ordinary rollback.

My first try read the plan in force, and changed nothing for `--to`: a node loads that version while the plan that names it still waits. `TestAVersionThatIsNeverACandidateIsCheckedToo` showed
that on real processes. `TestOnlyFilesThatAreNewerThanTheChecksAreChecked` and `TestAVersionWithoutATrialIsCheckedUntilItHasLoadedOnItsLine` hold the two rules.

It costs a few names in each plan. A line that `--to` gives a faulty model stays on the withdrawn one, and marks its verdicts, until a repeat names another.
To a new cluster all files are new, so a model that draws a mask on purpose, and served in the old one since release 2, fails its load there under the example runner.
A version that an agent of release 2 names in a notice is not checked.

**Second look.** A tester of that fix, a model, found two faults on real processes. A merge dropped the mark, so after HQ had lost its disks a refused model served: it now copies the mark from the
plan (`TestAMergeKeepsAVersionChecked`). The other was caused by the fix. One load that failed by chance made a node forget that the version had ever loaded, and a newer runner then refused a
line's only model for good. The node now also asks its strikes, and what it last served (`TestAVersionThatHasLoadedIsStillSparedAfterALoadThatFailsByChance`). Both tests failed first.
A line whose nodes all get new disks has no such memory, and checks the version again.

**Left.** Files from before release 3. `TestAVersionOfAnEarlierReleaseThatIsNeverACandidateIsCheckedToo` shows that.
