# A relay that was held up made a starting plant flood itself

**Found by.** A model that timed cold starts: one of 60 took 26 s, with 200 nodes on four cores.

**How it showed.** That run came back in five batches, and used four times the usual processor time. In a test of the rules with that order, holding the relays up for 3 s raised the connections from about 600 to 3,350.

**Cause.** A node that lost its relay in its last two seconds of patience called every node at once. In that order a start takes about 8 s, so the first batch is just then at that point.

**Fix.** It first looks for another relay, for three rounds. The same cases make 914 and 2,315 connections. The slow run left no log and was never repeated, so we infer that this was its cause. We timed no real start again.

**Test.** `TestARelayThatIsHeldUpForAMomentBringsNoFloodOfCalls`.

**Cost.** A node whose relay hangs for good calls the others a second or two later.
