# A revoked admin token worked again after a restore

**Found by** a model that tested the operator's tools, on real processes. The agents ran release 3, which keeps no copy of the log. The same holds whenever a plan is ahead of the copy.

**Cause.** Release 4 took HQ's own revocations out of the plans.

**Fix.** Plans name HQ's latest 16 revoked tokens and people, and HQ takes them from a diverged plant's plan. `TestAPlanBringsBackHQsOwnRevocations`.

**A second fix.** Earlier revocations still rested on the copies of the log. Each plant's signed list now has all of HQ's own, and every upgraded machine keeps it. `TestHQOpensWithEveryRevocationThatACallingPlantKnows` revokes 20, and failed first.

**Cost.** Up to about 2 kB in a plan, with those people's addresses. A list grows by about 80 bytes for each token or person. It is sent again after each such revocation, and once after each start of HQ.
