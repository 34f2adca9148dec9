# A replica that waited to boot took a session that its peers knew to be ended

**Found by.** The model that had written the check for tokens, on reading it again.

**How it showed.** In a test of three replicas in one process. One was down while `token revoke` ended a person's sessions. Without a majority it showed her the status and took her rollback, although a peer within reach knew better.

**Cause.** The question to the peers carried a token's hash, which says nothing of a session.

**Fix.** A session has a question of its own, which also knows of sign-outs. A peer of release 2 does not know the call, and counts as silent.

**Test.** `TestAReplicaThatWaitsToBootAsksItsPeersBeforeItIssuesAnOrder`, whose case for a session never got its refusal before.

**Cost.** None: such a call waited for the peers already.

**What was tried or weighed, and dropped.** A follower that relays an agent's exchange was suspected of passing on a revoked agent's. By reading, it learns of a revocation as soon as the leader does, since it applies entries without waiting for its disk, and one that is cut off from the leader relays nothing. So it was left alone.
