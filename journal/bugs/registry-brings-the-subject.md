# A model from a registry brought another artifact's files

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** A model that was attached to its training set was published with the training images, which would go to every plant.

**Cause.** The library's copy follows a manifest's `subject`.

**Fix.** The command fetches the manifest's own layers in a loop, verifies each, and gives up after a minute without a byte. All files pass through
one archive into `modelstore.Unpack`, so a model's limits hold for them together, from their headers.

**Test.** `TestOnlyTheArtifactsOwnFilesAreFetched`, which failed first.

**Cost.** Layers come one after another, not three at a time.
