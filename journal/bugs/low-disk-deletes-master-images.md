# A disk that ran low deleted the imported references

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** Five seconds at 2.8 GiB free left none of 300 master images at either agent, and a blind version then served.

**Cause.** By design, on the idea that a folder can be imported twice. Both agents hold the same data, so they fill together.

**Fix.** An imported image is never deleted for room, nor a collected one that shares its file. An image that gives an I/O error is copied again, and its file stays until then.

**Test.** `TestAFullDiskDeletesNoImportedImage`. The I/O error has no test.

**Cost.** Records are cut sooner, by the size of the imports.
