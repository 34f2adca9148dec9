# A rollback through a follower took 30 s after a firewall dropped HQ's own connections

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** By the tester's quick trials, 29 to 30 s through a follower, and 3 s at the leader.

**Cause.** The replicas' client pinged an idle connection only after 30 s.

**Fix.** It is now the link's client, which gives a silent connection up after 3.5 s.

**Test.** `TestAReplicaGivesUpAConnectionToTheLeaderThatHasGoneSilent`.

**Cost.** A ping every 2 s between replicas.
