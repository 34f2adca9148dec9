# A revoked node returned as its own spare

**Found by** a model that tested the operator's tools, on real processes. After `machine revoke` and `plant replace-node`, it enrolled with the join token in its own file.

**Cause.** Only an enrolment through HQ compared the token's age with the revocation.

**Fix.** A revocation records whether a person made it. The plant's list then names the join tokens that are spent for that name, and HQ revokes a spare that shows one. `TestOnlyALaterJoinTokenTakesANameThatAPersonHasRevoked` and `TestARevokedNodeCannotReturnAsItsOwnSpare`. Two tests in `keys_test.go` had such a spare stand, and now give it a later token.

**The fix's own bug.** For a token that only a diverged plant's plan showed, it guessed the earliest possible date. A tester, also a model, made such a token after the revocation, and the plant refused the rightful spare for good. Plans now carry each join token's date, in a field that release 4 ignores. The guess remains for a plan that release 4 signed. `TestALostJoinTokenIsNotSpentByARevocationFromBeforeIt`.

**Cost.** If a person revokes a node while its plant is cut off, a rightful spare with an older token is revoked once the link returns. HQ cannot tell the two apart.
