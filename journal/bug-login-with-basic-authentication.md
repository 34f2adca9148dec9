# `kestrel login` failed with the standard kind of confidential client

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** A provider that holds a client to HTTP Basic answered `invalid_client`.

**Cause.** The device request always had the secret in its form.

**Fix.** HQ tries the header and then the form, and seals the way that worked into the attempt.

**Test.** `TestTheDeviceFlowSendsTheSecretAsTheProviderWantsItAndKeepsAnUnverifiedAddress`, with a provider that takes only one way.

**Cost.** One refused request at a provider that wants the form. A login that spans an upgraded and an older replica must be repeated.
