# A stalled copy was published with weights of zero

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A copy from another machine set the file's size and stalled after a quarter. The version loaded, and passed a pitted plate.

**Cause.** Only the size of external data was checked.

**Fix.** Publishing refuses external data that ends in a MiB of zeros.

**Test.** `TestPublishingRefusesWeightsThatACopyHasYetToFill`, which failed first.

**Cost.** A model whose last MiB of weights really is zeros must keep them in its own file. A stall within the last MiB, in another runner's file, or
over older weights cannot be seen without a checksum from the exporter.
