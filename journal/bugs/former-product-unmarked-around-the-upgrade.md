# A former product's version judges unmarked around the upgrade

**Found by** a tester of the marks, a model, on processes. Only the second cause is mended.

**Nodes of release 2 mark nothing,** yet a rollback's answer and status said that every verdict is marked. Those nodes cannot be taught, and a build's name does not
give its release. Both texts now make the exception, always. The two tests of the answer in `retooling_test.go` failed first on the new words.

**A plant keeps its plan of release 2,** since an upgrade raises no epoch. A cut-off plant's own rollback then left 121 verdicts unmarked. From reading, the allowed loss
that a plan fills in has the same gap.

**Weighed, and not built.** The first leader of this release could raise the epoch once. That needs a stored mark, which replicas of release 2 drop, and it moves the epoch
in the middle of every upgrade and after every old backup's restore.

**Fix.** The plan itself is the mark: an earlier release's lacks `Latest`, and an upgraded agent says so in its reports. By then all of HQ is upgraded. The leader begins one epoch, and only if the new
plan would say more of some line. `TestAPlantGetsWhatItsPlanOfRelease2Lacks` showed the bug in HQ's rules, and now plays an agent's report. `TestAnAgentSaysThatItsPlanIsAnEarlierReleases` was written with the fix.
