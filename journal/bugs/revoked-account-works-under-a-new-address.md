# A revoked account went on approving under its new address

**Found by** a model that tried the fixes of `two_people`, on real processes.

**Cause.** The revocation ended the sessions of the account's subject, but a session with a verified address never looked there.

**Fix.** Such a session has its subject as its second name. `TestASessionEndsWithItsAccountWhateverItsAddress`.

**Cost.** None known.
