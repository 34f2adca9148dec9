# A folder that was published again for its new decoder outlived a rollback unnamed

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A picture model from release 1 was published again, as the manual advises. A rollback of the first said nothing of the second.

**Cause.** Publishing writes the decoder into `model.json`, so the digests differ.

**Fix.** The command finds the version that has the folder's own digest, and HQ records it as `same_folder_as`. A rollback of either names the other.

**Test.** `TestARollbackNamesAVersionFromTheSameFolder`, which failed first.

**Cost.** A pair that release 2 published has no such record. Such a publish is refused while HQ's leader runs release 2.

**Tried and dropped.** Making them twins, on paper only. They may give other verdicts, the decoder may be the very fault, and a rollout between twins
is refused.

**Second look.** That link was one name, which only the new command sent, and only for a version that HQ already had. So a rollback left out a version that release 2's command
published later, and one of two earlier ones. Now HQ works out, when it checks an upload, the digest that each release gives its folder, and keeps them as `folder_digests`.
A rollback names every version that some record lists beside its own. The order no longer matters, nor who uploaded, and the request has lost the field that a leader of release 2 refused.
A stored `same_folder_as` is still read. `TestARollbackNamesAVersionThatRelease2PublishedLaterFromTheSameFolder` failed first, and `TestNeedsListsTheDigestsThatEachReleaseGivesAFolder`
holds HQ's digests against the command's. Only `model.json` is hashed again. Two versions that an HQ of release 1 or 2 took are still unlinked, until their folder is published once more.
