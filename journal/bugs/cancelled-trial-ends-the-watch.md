# A cancelled trial ended the watch on the version in service

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** After a few seconds of shadow for v3, a v2 that missed half of the defects was never withdrawn.

**Cause.** Loading a candidate made the node forget which version its own had replaced.

**Fix.** It no longer does. A node that had served the candidate forgot as well, when it fell back, so it remembers the chain of replaced versions and
steps back along it unless it leaves a stopped version.

**Test.** `TestACancelledTrialDoesNotEndTheWatch`, in shadow and live. The tester's script passes.

**Cost.** Second opinions, and their marks up to the cap, resume after a cancelled trial.
