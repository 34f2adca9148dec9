# An ID token with no subject, or for another client, was accepted

**Found by.** A model that tested access, as a small thing with no script.

**How it showed.** The first was admitted under the name `@HOST`. The second listed kestrel among its audiences, and named another client in `azp`.

**Cause.** The library checks neither claim.

**Fix.** `admit` refuses both.

**Test.** `TestAnIDTokenForNobodyOrForAnotherClientIsRefused`.

**Cost.** None seen.
