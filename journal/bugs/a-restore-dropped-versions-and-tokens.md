# `hq restore --replace` dropped confirmed versions, tokens and webhooks

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** What only the replaced state had was gone. Release 3 had kept it.

**Cause.** Burying a history took over only what it had ended.

**Fix.** The opening after a restore also takes the replaced state's versions, tokens and webhooks. Such a version counts as having passed no gate, and falls under the backup's rollbacks. Under `two_people` a token counts as its maker. The answer names what is kept, and what is still dropped: whatever a token made after the backup's history had revoked it, and a token or webhook whose name the backup gives to another. A name can mean only one, `--replace` says whose wins, and either can be made again. A model's files cannot, so a version with such a name is kept as `NAME.HASH`.

**Test.** `TestARestoreKeepsTheVersionsAndTokensThatOnlyHQHad` failed before. The other tests in its file have the exceptions.

**Cost.** None in availability. A restore no longer ends a token or webhook, so revoke or remove those that must go. A join token that is kept cannot take the name of a revoked machine.

**A plant's own decisions** are still not in its backup, and the manual has never promised that. None of their effects is lost with both agents: each node and HQ keep the rollbacks and holds, and HQ's history has each decision. Only the author and reason of a settled one go.
