# A packed folder from a registry was unpacked without a limit

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** An artifact of 18 MB with a file of 17 GiB had written 1 GB when the tester stopped it.

**Cause.** Packed sizes were added up, and the library unpacked.

**Fix.** The command fetches the manifest's own layers in a loop, verifies each, and gives up after a minute without a byte. All files pass through
one archive into `modelstore.Unpack`, so a model's limits hold for them together, from their headers.

**Test.** `TestWhatCannotBeAModelIsRefusedBeforeItIsWritten`, which failed first.

**Cost.** Layers come one after another, not three at a time.
