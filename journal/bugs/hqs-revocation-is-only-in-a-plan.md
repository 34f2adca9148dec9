# A revoked admin token worked again after a restore

**Found by** a model that tested the operator's tools, on real processes. The agents ran release 3, which keeps no copy of the log. The same holds whenever a plan is ahead of the copy.

**Cause.** Release 4 took HQ's own revocations out of the plans.

**Fix.** Plans name HQ's latest 16 revoked tokens and people, and HQ takes them from a diverged plant's plan. `TestAPlanBringsBackHQsOwnRevocations`.

**Cost.** Up to about 2 kB in a plan, with those people's addresses. Earlier revocations rest on the copies of the log.
