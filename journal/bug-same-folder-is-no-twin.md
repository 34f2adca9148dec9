# A folder that was published again for its new decoder outlived a rollback unnamed

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A picture model from release 1 was published again, as the manual advises. A rollback of the first said nothing of the second.

**Cause.** Publishing writes the decoder into `model.json`, so the digests differ.

**Fix.** The command finds the version that has the folder's own digest, and HQ records it as `same_folder_as`. A rollback of either names the other.

**Test.** `TestARollbackNamesAVersionFromTheSameFolder`, which failed first.

**Cost.** A pair that release 2 published has no such record. Such a publish is refused while HQ's leader runs release 2.

**Tried and dropped.** Making them twins, on paper only. They may give other verdicts, the decoder may be the very fault, and a rollout between twins
is refused.
