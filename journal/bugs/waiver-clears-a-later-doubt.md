# A waiver cleared a doubt that came after it

**Found by.** A model that read or tried the first fixes of the gate left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** A wave was waived while a line scored its master images. The version then missed all 20, which is too few for a proof, and served all the same.

**Cause.** A waiver recorded the proven losses that it accepted, but cleared any doubt.

**Fix.** It also records and names the lines in doubt. A later doubt needs another waiver.

**Test.** `TestAWaiverCoversNoDoubtThatReferencesRaiseLater`.

**Cost.** More second waivers, and a field in the rollout and in `rollout explain`. A waiver that was given under release 4, and has yet to clear a doubt, must be repeated.

**A doubt that deepens** stays waived, which breaks no promise. The person has accepted that the line's images speak against the version and prove nothing, and that is still all they say. Once master images prove a loss, the line waits again (`loss_after_a_doubt.txtar`), and its labels can hold it throughout. Only a person's import during the rollout can deepen a doubt, since a rollout uses no image that was collected after its start. On paper I had HQ take a waiver back when the misses grow. A node with a lease starts as soon as its scoring ends, before HQ hears the count, so that would have held only some lines.
