# HQ called a proven loss on master images a doubt

**Found by.** The checker of promises, a model that had written none of the code.

**How it showed.** Status said that the images left the version "in doubt", and advised a waiver.

**Cause.** One sentence served both outcomes.

**Fix.** It says that they prove it worse, and that a waiver accepts the loss.

**Test.** `TestAProvenLossOnMasterImagesIsNotCalledADoubt`.

**Cost.** None.
