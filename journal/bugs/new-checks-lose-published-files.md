# HQ called a published version's files lost if they failed a newer check

**Found by.** A model that tried to break [a new check of publishing](lines-threshold-undoes-a-plants-never.md).

**How it showed.** Release 4 had published a version. After the upgrade, `model publish --from` said that HQ had lost its files, although `model get` gave them.

**Cause.** A replica that was asked whether it held a model ran all checks of publishing on it, and said no if one failed. Every check that is new in this release did the same.

**Fix.** A replica holds the files of a published version whatever today's checks say. Nodes still check them at each load.

**Test.** `TestFilesThatFailALaterReleasesChecksAreNotLost` failed before.

**Cost.** None. Such files still cannot be uploaded again or tuned, so the changelog asks to replace them before the upgrade.
