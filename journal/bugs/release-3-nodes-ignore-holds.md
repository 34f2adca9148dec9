# Nodes of release 3 ignore the hold of a promoted version

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** Release 4's changelog says so. Between the upgrade of the agents and that of the nodes, old nodes go on serving a held version. Nobody ran the case for this release.

**Cause.** Release 3 does not know such holds.

**Fix.** None is needed here. By [the changelog](../../CHANGELOG.md), only release 4 can run beside this one, and its nodes obey holds. A fleet on release 3 that upgrades through release 4 still passes that gap. One that stops every machine first does not.

**Test.** None, since no supported fleet has such a node.
