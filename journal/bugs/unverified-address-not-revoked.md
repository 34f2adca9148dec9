# `token revoke ADDRESS` ended no session of a person with an unverified address

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** The command said that the sessions were ended, and the admin's session still got 200.

**Cause.** Such a person is named by their subject, and any name with an @ was accepted.

**Fix.** The session also holds the claimed address, and ends with either name. The claim names nobody, so it can only end a session.

**Test.** `TestRevokingAnAddressEndsTheSessionsThatOnlyClaimIt`, and `TestTheDeviceFlowSendsTheSecretAsTheProviderWantsItAndKeepsAnUnverifiedAddress` for the sealing.

**Cost.** Sessions from before the upgrade lack the claim, for at most 12 hours.
