# A stalled copy was published with weights of zero

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A copy from another machine set the file's size and stalled after a quarter. The version loaded, and passed a pitted plate.

**Cause.** Only the size of external data was checked.

**Fix.** Publishing refuses external data that ends in a MiB of zeros.

**Test.** `TestPublishingRefusesWeightsThatACopyHasYetToFill`, which failed first.

**Cost.** A model whose last MiB of weights really is zeros must keep them in its own file. A stall within the last MiB, in another runner's file, or
over older weights cannot be seen without a checksum from the exporter.

**Another runner's file.** The same rule would refuse a format that pads with zeros, and leave its owner no way round. But a copy that sets the size leaves a hole, and an exporter
that writes zeros does not. So the command asks the file system, and refuses any file of a runner's model whose last MiB has no data. `TestPublishingTellsAStalledCopyFromZerosInAnotherRunnersFile`
failed first. It ran on ext4 only. A whole file that ends in a MiB of zeros is refused if it is stored sparsely, as on a disk that compresses, and must be published from a plain copy.
A file system that reports no holes, such as NFS before 4.2, hides the stall as before.
