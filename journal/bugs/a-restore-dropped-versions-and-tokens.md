# `hq restore --replace` dropped confirmed versions, tokens and webhooks

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** What only the replaced state had was gone. Release 3 had kept it.

**Cause.** Burying a history took over only what it had ended.

**Fix.** The opening after a restore also takes the replaced state's versions, tokens and webhooks. Such a version counts as having passed no gate, and falls under the backup's rollbacks. Under `two_people` a token counts as its maker. The answer names what is kept, and what is still dropped: whatever a token made after the backup's history had revoked it, and whatever has a name that the backup gives to something else.

**Test.** `TestARestoreKeepsTheVersionsAndTokensThatOnlyHQHad` failed before. The other tests in its file have the exceptions.

**Cost.** None in availability. A restore no longer ends a token or webhook, so revoke or remove those that must go. A join token that is kept cannot take the name of a revoked machine.
