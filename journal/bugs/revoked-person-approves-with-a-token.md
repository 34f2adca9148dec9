# A revoked person's approval counted if he gave it with his token

**Found by** a model that tried the fixes of `two_people`, on real processes.

**Cause.** Only the token had to be in force, and not the sign-on that it counts as.

**Fix.** Both must be, and a revocation names the tokens that go on working. `TestARevokedPersonHasNoSayThroughATokenEither`.

**Cost.** A person who signs on again after a revocation must make a new token to approve with.
