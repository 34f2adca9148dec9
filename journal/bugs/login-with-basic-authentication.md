# `kestrel login` failed with the standard kind of confidential client

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** A provider that holds a client to HTTP Basic answered `invalid_client`.

**Cause.** The device request always had the secret in its form.

**Fix.** HQ tries the header and then the form, and seals the way that worked into the attempt.

**Test.** `TestTheDeviceFlowSendsTheSecretAsTheProviderWantsItAndKeepsAnUnverifiedAddress`, with a provider that takes only one way.

**Cost.** One refused request at a provider that wants the form. A login that spans an upgraded and an older replica must be repeated.

**Second look.** A model that tested the clients found that this fix broke a provider which release 2 worked with. It used a mock that follows Dex's source; Dex itself was not run.
Dex answers any device request with 200, keeps the form's secret, and compares that only when the person confirms. So the header "worked", and the login then failed.
The form now comes first, as in release 2, and the token endpoint gets both ways by itself, so nothing is sealed into the attempt. A provider that wants the header costs one more polling interval.
The lesson: when adding a second way, try the old one first, and take no 200 for proof that a credential was read.
