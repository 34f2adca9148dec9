# An address without `email_verified` passed for a colleague's

**Found by** a model that tested access, on real processes. The history put another account's change down to the colleague.

**Cause.** Only the value `false` was refused.

**Fix.** Only `true` is taken, and not for another address in the user info. `TestOnlyAnAddressThatTheProviderCallsVerifiedIsAName`.

**Cost.** With a provider that never sends the claim, the history names people by their subjects. Revoking their address still ends their sessions.
