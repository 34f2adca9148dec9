# A lift that could change nothing held up every rollout's waves

**Found by.** A model that read `Tracker.Step`, which passes a wave only in a step that has nothing else to do.

**Cause.** A plant asks for a lift, is cut off, and the version is rolled back. Its last report stays fresh for `health_max_age`, and the hold's record stays, so every step asked for the lift again. The lift passed over a hold that no line could come to, and changed nothing.

**Fix.** The request and the lift now use one test of whether a hold lasts. `TestALiftThatCanChangeNothingHoldsUpNoAdvance` fails without it.

**The other chores,** by reading: confirmations and takings are looked for once in two seconds, so the steps in between are free. Plants' decisions, clones, doubts and windows each end by their own commit, and waves are planned only after a trial.

**Not taken.** Letting a wave go first. A plant's news and a waiver's lifts must be in the state on which it passes.
