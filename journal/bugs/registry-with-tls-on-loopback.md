# A registry with TLS on loopback could not be used

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Publishing from one failed with a 400.

**Cause.** Loopback always got plain HTTP.

**Fix.** TLS is tried first. Plain HTTP follows only on loopback, and only if the server answered in it.

**Test.** `TestARegistryOnLoopbackMayHaveTLS`.
