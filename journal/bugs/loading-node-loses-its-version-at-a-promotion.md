# A node that was loading at a promotion lost the only version that worked on it

**Found by** a tester, a model, on processes. The fix is a model's too.

**How it showed.** Three releases in a row did not load on one node, so it stayed on v1 while its mate moved on. It was restarting, or trying v4 in its only slot, when v4 was promoted. v1 left the plan, and the node never judged again.

**Cause.** A promotion keeps the older versions that nodes serve, and passed over a node that served none at that moment.

**Fix.** It keeps every listed version that such a node holds. To keep the whole list instead would make it [grow too long](unheard-line-loses-the-version-that-it-runs.md) on any line with a dead node.

**Test.** `TestAPromotionKeepsTheVersionsOfANodeThatIsLoading` failed first. The tester's script passes.
With one slot it still exits 1: the node is back on v1, but the script samples during its next try of v4, a minute after the first. A copy that samples 25 s later passes.

**Cost.** A line may keep a few more versions until the next promotion.

**Open.** By reading, a node of which the leader has no report at all is still passed over. That was not attempted, for the reason above. `TestAPromotionKeepsTheVersionOfANodeThatANewLeaderHasNotHeard` is expected to fail.
