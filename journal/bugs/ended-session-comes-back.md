# An ended session worked again after a restore to empty disks

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** The revoked token got 401. The ended sign-on got 200, and made an admin token. A cookie that had been signed out worked too.

**Cause.** The identity folder remembered tokens and machines, but no sessions.

**Fix.** `ended.json` also has the epochs at which people's sessions were ended, and the single sign-outs. Both are asked wherever a session is checked.

**Test.** `TestOldDataFoldersLetNobodyBackIn`.

**Cost.** The file grows by up to 32 numbers for each token and machine.
