# `model publish` waited for ever on a registry that stalled

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** After 100 s of silence in mid-blob the command still waited.

**Cause.** Only the wait for headers was bounded.

**Fix.** The command fetches the manifest's own layers in a loop, verifies each, and gives up after a minute without a byte. All files pass through
one archive into `modelstore.Unpack`, so a model's limits hold for them together, from their headers.

**Test.** `TestABlobThatStallsOrIsDamagedFailsTheFetch`. I did not run it before the fix, where it would hang.

**Cost.** Layers come one after another, not three at a time.
