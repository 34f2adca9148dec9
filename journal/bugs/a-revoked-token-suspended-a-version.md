# A revoked token suspended a version through a replica that lagged

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** HQ had no majority. Two replicas refused the token's read, and its rollback still took the version out of service.

**Cause.** A replica asked its peers about the token only while it was booting.

**Fix.** It asks whenever it follows no open HQ.

**Test.** `TestARevokedTokenSuspendsNothingAtAReplicaThatHasLostItsLeader`.

**Cost.** While a replica knows no leader, a frozen peer delays its stop order by a second.
