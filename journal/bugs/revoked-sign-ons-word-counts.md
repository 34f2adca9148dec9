# A revoked sign-on's approval still counted

**Found by** a model that tested access, on real processes. After `token revoke ADDRESS`, one other person used that session's approval of a fleet file, and its request to waive a gate.

**Cause.** The rules looked for a revoked token, and a person has none. An approved wave that had not begun, or a waived one that had not passed, kept no author at all.

**Fix.** An entry records which ending its session came after, so `inForce` can tell later. A revocation also takes back approvals and waivers that have yet to act. A vouch stays: undoing those of a person who leaves could leave no second person. `TestARevokedPersonsWordCountsForNothing`.

**Cost.** A field in the history's entries. Someone else must give a revoked person's unused approval or waiver again. This was read from the fix, and not measured.
