# After one crash, a candidate was compared with a version that its line had passed over

**Found by** a model, and pinned in a node's rules. Another model showed it on processes and mended the first failure. The rest is open.

**How it showed.** A line's references keep it on v1 and off a blind v2. The runner of v1 is killed once on each node, so v2 stands in, marked. A shadow wave of v3 begins.
For the minute of v1's rest both nodes compared v3 with v2, against which every defect that v3 finds is a gain.

**Cause.** The rule that [keeps a stand-in from the gate after one failure](crashed-incumbent-is-dropped.md) goes by the version that a node has lost, which is newer than its stand-in. A passed-over stand-in is the newer of the two.

**Fix.** Such a node takes no candidate while its own version rests after its first failure, and shows `load_failed`. It goes on marking every verdict, so no candidate serves without a second opinion.
The wait is tied to the rest and not to the next try, which a node that has lost the files would never make.

**Tests.** `TestAPassedOverVersionIsNotTheIncumbent` was expected to fail. `TestACandidateWaitsOnlyForOneRestOfTheVersionThatAPassedOverOneStandsInFor` bounds the wait.
On processes, in a shadow wave, both nodes waited 56 s and then compared v3 with v1. That run also showed a node naming another passed-over version as its trouble, which would have called
a person (`TestAWaveNamesTheRestingVersionAlthoughTheLineHasPassedOverANewerOneToo`, which failed first).

**Cost.** A wave that requires the node waits up to a minute. One that does not sees its line up to a minute later.

**Still open.** After a second failure the passed-over version is the incumbent (`TestAPassedOverVersionIsNotTheIncumbentAfterASecondFailureEither`). To wait longer is what was
[built twice and undone](stand-in-is-the-incumbent.md).
