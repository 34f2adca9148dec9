# A passing fault of a runner ended a line's scoring for good

**Found by.** A model that ran the known bugs' cases again on the finished code. The case of [an earlier bug](node-fault-spoils-references.md) had passed after its fix, and now failed.

**How it showed.** A runner refused all work for 10 s. Three sound master images were named as crashing it, and the line reported `references_crash` through a restart and into the next rollout. It served no unscored version, but took no new one either, and did not withdraw a blind one, until a person removed the three images.

**Cause.** Two fixes met. One made a failure stand only for a rollout and a boot. The other [kills a runner that fails even its warm-up input](broken-runner-is-never-restarted.md), and so turned the same fault from a failure into a crash. A crash still stood for ever. The first fix's test played the nodes' answers, so it went on passing. Any three deaths of a runner during scoring, as by the kernel when memory is short, did the same in release 2.

**Fix.** A crash is recorded like a failure. It is tried again, singly, in each rollout, and once after its node has restarted. A loaded candidate gets the image before the serving model does. Also, an image that had failed and then crashed the model on its next try was handed out without end, since only a failure was recorded as a try.

**Test.** `TestCrashesInAPassingFaultDoNotEndALinesScoringForGood`, `TestAnImageThatCrashesAModelAgainStandsForTheRollout` and `TestAnImageThatFailedAndThenCrashesAModelIsNotGivenToItForEver` failed before the fix. `TestALineOfOneNodeTriesNoImageAgainThatCrashedAModel` holds its limit. `TestReferencesStopABlindVersionAfterAPassingFaultOfTheRunner` has a real runner, so that the next change to the runners cannot undo this unseen.

**Cost.** An image that really crashes the old version does so again in each rollout, on one node and while a mate is free, until it is removed. A line of one node tries none again, since that would stop it, and at first a person had to remove the three images there.

**What was tried or weighed, and dropped.** These were only weighed. Calling such a death a failure: the image would count as survived, and go to a line's last model. Giving the runner its warm-up input before each image: that halves the pace, and still blames the image in hand when the fault begins. Trying again after every restart: an image that takes the node down would do so for ever.

## A line of one node

Only another try tells such a fault from a bad image, but the line need not know. In the next rollout it leaves the three images out, and goes on with the others until one more crashes.
After a passing fault it thus gets through its set, and `TestALineOfOneNodeScoresAgainAfterAPassingFaultOfItsServingModel`, which was expected to fail, passes. That was shown in Go tests only.

It costs a line whose set really is full of such images one more crash in each rollout, until somebody removes them. Removing only the three that are named, which was the way on before, risks three more.
`TestALineOfOneNodeTriesNoImageAgainThatCrashedAModel` holds that bound.
