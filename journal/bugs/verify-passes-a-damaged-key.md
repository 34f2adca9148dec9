# `hq verify --identity` passed a damaged plan key

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** The restored HQ signed plans that every plant refused, and status said only that they lacked the plan.

**Cause.** Any 32 bytes are an Ed25519 key, and nothing compared the keys with anything.

**Fix.** `LoadAuthority` checks the plan key against `trust.json`, and the CA's against `ca.pem`. So a replica also refuses to start with either.

**Test.** `TestADamagedKeyFailsTheCheckOfAnIdentityFolder`.

**Cost.** None.
