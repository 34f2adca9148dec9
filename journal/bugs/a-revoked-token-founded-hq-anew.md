# A revoked token founded HQ anew in its first week

**Found by.** A tester of the operator's tools, a model that had written none of the code, on real processes.

**How it showed.** HQ lost its disks and started from the safe copies of its identities. Before the plant called, 4 s later, the revoked first token made another admin token, which stayed in force.

**Cause.** A blank HQ under a week old opened with its first change.

**Fix.** Its leader first listens for 7 s. A lab marks the data folders that it has just made, and so skips that. When a buried history shows that a token was revoked, the tokens that it has made since are revoked too.

**Test.** `TestAnEmptyHQListensForPlantsBeforeItTakesItselfForNew` and `TestWhatARevokedTokenHasMadeEndsWhenItsRevocationIsFound`.

**Cost.** A new cluster's first command can wait 7 s.
