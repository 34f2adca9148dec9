# In an upgrade, an HQ that had lost its disks failed to revoke, and said that it had

**Found by.** A model that read release 4's upgrade guide, which admitted it.

**How it showed.** Agents of release 3, in a plant that was ahead of HQ's backup, obeyed no revocation. `machine revoke` missed a machine that had enrolled after the backup, and exited 0.

**Cause.** Those agents took revocations only from a plan, which a diverged plant does not get, and told HQ of no keys.

**Fix.** None is needed, since only release 4 runs beside this one. Its agents get revocations in HQ's answer and report their keys, and `machine revoke` exits 3 while the plant has diverged. Nodes of release 4 in such a plant hear of a revocation only after the rejoin or their upgrade, which is [a bug of that release](diverged-plants-nodes-obey-a-revoked-agent.md).

**Test.** `TestInAnUpgradeAnHQThatHasLostItsDisksRevokesOrSaysThatItMayNotHave` plays the case with release 4's own agents and nodes. It has no fix to fail without.

**Cost.** None.
