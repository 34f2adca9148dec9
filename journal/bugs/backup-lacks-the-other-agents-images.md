# A backup exited 0 without the images that only the other agent had

**Found by.** A model that tested the core on real processes, and had written none of the code. Another found it among the operator's tools.

**How it showed.** An agent with 3 GiB free gave backups with none of the plant's 40 images. One that was still copying an import gave a quarter of them.

**Cause.** The backup listed the images on the disk, and a library that had once been whole stayed so.

**Fix.** A backup first pulls the other's catalog and mappings. It lists the images that the catalog names, and fetches those that the disk lacks. Status mentions the copying while an imported image is lacking.

**Test.** `TestABackupHasWhatItsAgentsDiskHasLost` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A backup can take longer. An agent that has deleted records for room gives only a partial one, since the other may still have them.
