# A publish counted copies that were damaged or missing

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** After `model delete`, publishing the same files counted a damaged copy that the clean-up had not yet removed. `model publish --from` exited 0 although no replica had the files.

**Cause.** Copies were read again only if the state kept the model, and `--from` asked no replica.

**Fix.** Both ask a majority, and each replica first reads any copy that it has.

**Test.** `TestNoPublishCountsADamagedCopy` and `TestLostFilesGetNoNewName`.

**Cost.** The replica that took the upload hashes it once more. `republish` can now answer 425 while replicas copy or read. Release 4's command does not repeat it then.
