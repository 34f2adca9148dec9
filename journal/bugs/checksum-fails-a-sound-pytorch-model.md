# The checksum of its buffers failed a sound PyTorch model's load

**Found by.** A model that tried to break [the check for models that learn](model-that-learns-from-parts.md), which caused it. No release had it.

**How it showed.** A model whose buffer was one column of a table of one row never loaded.

**Cause.** `contiguous` leaves the stride of a single value as it is, and such a tensor has no view as bytes.

**Fix.** The runner copies the tensor first.

**Test.** The column in `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** A load copies each weight twice, one at a time. A scratch buffer that each part overwrites still draws an objection.
