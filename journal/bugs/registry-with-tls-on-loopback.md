# A registry with TLS on loopback could not be used

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Publishing from one failed with a 400.

**Cause.** Loopback always got plain HTTP.

**Fix.** On loopback, TLS follows if plain HTTP gets 400 or no answer in HTTP.

The first fix tried TLS first. Two older cases then failed, since a plain server may answer a handshake with anything.

**Test.** `TestARegistryOnLoopbackMayHaveTLS`, `TestAPlainRegistryOnLoopbackIsSentNoHandshake`.

**Cost.** One more connection to such a registry. This was read from the fix, and not measured.
