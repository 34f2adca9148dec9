# A restore revived a token whose revocation a plan had shown

**Found by** a model, from reading. It was shown on the rules, and not on processes.

**Cause.** From a diverged plant's plan, HQ took only the revocations of tokens that it knew. A backup that turned up later had the token, and not its end.

**Fix.** HQ records the others too, under a name of `~` and the start of the hash. `TestABackupRevivesNoTokenThatHQKnowsOnlyAsRevokedInAPlan`, and `TestRevocationsThroughDisasters`.

**Cost.** `token list` shows such records, which have no role.
