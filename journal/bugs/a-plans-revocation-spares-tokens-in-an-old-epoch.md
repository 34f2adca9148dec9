# A revocation that HQ finds in a plan spares what the token made, if HQ has begun no epoch since it opened

**Found by.** A model that wrote the control for [the test of a fast clock](a-fast-clock-spares-what-a-revoked-token-made.md). It has shown on the rules, and was not tried on real processes.

**How it showed.** HQ lost an admin token's revocation, and opened with no plant absent, so its epoch did not leap. The token made another. A plant then showed the lost plan. The first token was revoked again, and the second still worked. A copy of the log ends both.

**Cause.** `endAsIn` asks where the histories parted after it has raised the draft's epoch. The new epoch still counts for the run that both share, so no entry seems to follow the parting.

**Fix.** It asks the state from before the command, since a rollback in the same plan raises the epoch too. The first fix missed that.

**Test.** `TestALostRevocationInAPlanEndsWhatTheTokenMadeBeforeHQsNextEpoch`, and with such a rollback `TestNoClockDecidesWhatARevokedTokenHasMade`.

**Cost.** None.
