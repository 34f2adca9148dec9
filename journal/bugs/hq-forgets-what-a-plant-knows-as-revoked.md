# HQ trusted a machine that its plant knew to be revoked

**Found by** a model that read the code while it wrote a random test of revocations, and shown on real processes.

**How it showed.** A diverged plant heard of a revocation, which so was in no plan and no copy of the log. HQ then lost its disks again, identity folders included, and trusted the machine and a revoked join token. In the simulation, a rotation that only identity folders remembered left machines refusing every plan of HQ's.

**Cause.** Lists of revocations and plan keys went only down the link.

**Fix.** An agent shows both with its report of keys, which it now repeats for each new leader. HQ checks its own signatures, and commits what it lacks.

**Test.** `TestRevocationsThroughDisasters` and `TestRevocationsHoldOnEveryMachineThroughRandomDiskFaults`.

**Cost.** Each list goes up the link once for each leader, in a field that release 4 ignores. Between its opening and that report, HQ still trusts what it has lost.
