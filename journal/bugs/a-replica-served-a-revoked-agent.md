# A replica on a hung or full disk served a revoked agent

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** 15 s after `machine revoke`, a follower with hung syncs relayed the agent's rollback into HQ's history. One with a full disk still gave it models after 30 s.

**Cause.** The first enforced revocations only after saving them, and the leader took its word for the agent. The second applied no entries, and judged machines by its own state alone.

**Fix.** Enforcing and saving have a goroutine each. A follower relays the agent's certificate, which the leader judges after its barrier. A replica that follows no open HQ takes its peers' revocations every second.

**Test.** `TestAReplicaOnAHungDiskRefusesARevokedAgent`, `TestTheLeaderRefusesARevokedAgentThatAFollowerHasLetIn` and `TestAReplicaWithoutALeaderLearnsRevocationsFromItsPeers`.

**Cost.** None in availability. A new call between replicas, and a certificate in relayed calls. Release 4 ignores both.

**A second fix.** A replica with a full disk still gave out models for a second or two, until it had asked. It now asks a majority before each such answer, which costs a round trip. `TestAReplicaOnAFullDiskRefusesAnAgentAsSoonAsItIsRevoked` failed first. Its plans and its log are from before the revocation, so the agent could have had those anyway.
