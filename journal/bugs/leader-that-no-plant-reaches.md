# A leader that the plants could not reach stayed leader, and HQ heard nothing

**Found by.** A model that tested the core, on real processes.

**How it showed.** After 90 s the plant was unknown and its own rollback unheard, while `hq replicas` showed all as well.

**Cause.** A follower refused every exchange.

**Fix.** From its second try at a replica, an agent asks it to relay, and a follower then passes the exchange on. The leader lets the copies of one exchange share the work.

**Test.** `TestAFollowerPassesAnExchangeOnWhenAsked`.

**Cost.** A plant without a way to the leader needs two round trips for each exchange.

**What was tried or weighed, and dropped.** If followers always relayed, an agent would stay with the first that answered after a failover, and HQ's own traffic would double for good.

**Second look.** A model that tested this fix on real processes found that no machine could enrol in that state either. A follower now enrols machines and ratifies spares itself, since Raft forwards its entries (`TestAFollowerEnrolsAMachine`).
