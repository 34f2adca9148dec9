# Without a majority, a second rollback lifted the first

**Found by.** A model that tested the core, on real processes.

**How it showed.** While one-slot nodes loaded v1 after `rollback v2`, somebody typed `rollback v1`. The line went back to v2, unmarked.

**Cause.** A line dropped all suspensions if together they left it nothing, and a replica judged the second request as if the first order did not stand.

**Fix.** A replica enacts its standing orders on a copy of its state before it judges a request. A line counts suspensions in the order of their signed times, and leaves out one that would take its last good version.

**Test.** `TestASecondRollbackWithoutAMajorityLiftsNoFirst`, for one replica and for two that have not heard each other.

**Cost.** Two replicas whose clocks differ by more than the time between the commands can still have the wrong one count, until HQ decides.
