# A repeated call left a new request under `two_people`

**Found by** a model that tested HQ, on real processes. The repeat of a `resume` got its first answer, and also asked to undo a later pause, which one other person then did.

**Cause.** The request was noted before HQ looked for an earlier answer, and outside the turn that orders changes.

**Fix.** It is noted in that turn, and only if there is no answer yet. `TestARepeatAsksForNothingAnew`.

**Cost.** None known.
