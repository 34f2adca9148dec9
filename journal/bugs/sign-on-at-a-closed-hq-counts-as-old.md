# A lost end of sessions voids what a person made after a sign-on at a closed HQ

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** An admin signed on in order to force HQ's start, and made a token. HQ revoked that when a plant brought the lost end of her earlier sessions.

**Cause.** A closed HQ gives a session the backup's run.

**Fix.** None yet. The opening could adopt the closed leader's sessions.

**Test.** None yet.

**Cost.** None.
