# A waiver cleared a doubt that came after it

**Found by.** A model that read or tried the first fixes of the gate left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** A wave was waived while a line scored its master images. The version then missed all 20, which is too few for a proof, and served all the same.

**Cause.** A waiver recorded the proven losses that it accepted, but cleared any doubt.

**Fix.** It also records and names the lines in doubt. A later doubt needs another waiver.

**Test.** `TestAWaiverCoversNoDoubtThatReferencesRaiseLater`.

**Cost.** More second waivers, and a field in the rollout and in `rollout explain`. A waiver that was given under release 4, and has yet to clear a doubt, must be repeated.

**Not done.** A doubt that has been cleared stays so if further images deepen it without proving a loss.
