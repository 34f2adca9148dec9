# A runner without numbers could give a part another's verdict

**Found by.** A model that read the manual and the journal, and had written none of the code.

**How it showed.** It was a stated limit, and no wrong verdict was reproduced.

**Cause.** Without numbers, the node takes the reading of the next length as the end of a runner's replies. That shows nothing if the runner reads ahead or reads only whole messages, or on macOS, and the node trusted it all the same.

**Fix.** The warm-up finds out how the runner reads, by sending the next length early, and the load objects in those three cases. Refusing all runners without numbers was not chosen: release 4's manual allows them, and those that read in turn are safe.

**Test.** `TestARunnerWhoseRepliesNothingTiesToTheirPartsIsObjectedTo`.

**Cost.** Such runners must number their replies. One that reads ahead only after its warm-up, or answers before the node can look, still goes unseen.
