# A former product's version judges unmarked around the upgrade

**Found by** a tester of the marks, a model, on processes. Neither cause is mended.

**Nodes of release 2 mark nothing,** yet a rollback's answer and status said that every verdict is marked. Those nodes cannot be taught, and a build's name does not
give its release. Both texts now make the exception, always. The two tests of the answer in `retooling_test.go` failed first on the new words.

**A plant keeps its plan of release 2,** since an upgrade raises no epoch. A cut-off plant's own rollback then left 121 verdicts unmarked. From reading, the allowed loss
that a plan fills in has the same gap. The upgrade guide now ends with a step that raises the epoch, which is no fix: `TestAPlantGetsWhatItsPlanOfRelease2Lacks` is expected to fail.

**Weighed, and not built.** The first leader of this release could raise the epoch once. That needs a stored mark, which replicas of release 2 drop, and it moves the epoch
in the middle of every upgrade and after every old backup's restore. There was no time left to have that tested.
