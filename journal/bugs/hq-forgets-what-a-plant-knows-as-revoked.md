# HQ trusted a machine that its plant knew to be revoked

**Found by** a model that read the code while it wrote a random test of revocations, and shown on real processes.

**How it showed.** A diverged plant heard of a revocation, which so was in no plan and no copy of the log. HQ then lost its disks again, identity folders included, and trusted the machine and a revoked join token. In the simulation, a rotation that only identity folders remembered left machines refusing every plan of HQ's.

**Cause.** Lists of revocations and plan keys went only down the link.

**Fix.** An agent shows both with its report of keys, which it now repeats for each new leader. HQ checks its own signatures, and commits what it lacks.

**Test.** `TestRevocationsThroughDisasters` and `TestRevocationsHoldOnEveryMachineThroughRandomDiskFaults`.

**A second fix.** Between its opening and that report, HQ still trusted what it had lost. An agent now shows its lists to a closed HQ, counts as having called only then, and HQ opens with them. `TestHQOpensWithEveryRevocationThatACallingPlantKnows` failed first. At first one agent's call ended the wait for the other's lists (`TestHQWaitsAFewSecondsForTheListsOfEitherAgent`). Of a plant that is cut off, HQ can know nothing.

**Cost.** Each list goes up the link once for each leader, and once more if a closed HQ does not know it, in fields that release 4 ignores. An HQ that has lost data opens one exchange later.
