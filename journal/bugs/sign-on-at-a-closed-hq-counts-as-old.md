# A lost end of sessions voids what a person made after a sign-on at a closed HQ

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** An admin signed on in order to force HQ's start, and made a token. HQ revoked that when a plant brought the lost end of her earlier sessions.

**Cause.** A closed HQ gives a session the backup's run.

**Fix.** None was tried. The opening could adopt the closed leader's sessions. That needs a new field in sessions and in the log, and a mistake there would spare a thief's tokens, whereas this bug revokes too many and names them.

**Test.** `TestALostEndOfSessionsSparesASignOnAtAClosedHQ` is expected to fail.

**Cost.** None.
