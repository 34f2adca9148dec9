# An excused plant took a promoted version in a freeze, or outside its window

**Found by** a tester, a model, on processes.

**How it showed.** A plant was cut off when its wave began, and was excused. The version was promoted. The link returned in a freeze, and the whole plant swapped at once.

**Cause.** HQ's confirmation lists the candidates that may start. For a good version a node needed only a confirmed epoch.

**Fix.** The confirmation also lists the good versions that are deferred: their rollout excused some of the plant, none of its nodes serves them, and it takes no
changes now. HQ derives that at each exchange, and stores nothing. A node asks only before it moves forward, so no fall back waits, nor a boot, nor the return to a version
that it has lost. A version that a rollback has named with `--to` is never deferred. The plant's status says what it waits for.

A second tester, a model, showed the same in a running rollout whose candidate is an older good version: the node took it for good, and did not look for it in the list of
candidates. It now does, which also makes such a wave wait for fresh reports from the earlier ones (`TestACandidateThatIsAnOlderGoodVersionStartsOnlyWhenHQSays`, which failed first).
That tester also saw a returning plant begin a wave of a paused rollout. We left that: the wave had begun, and a pause only keeps a rollout from advancing.

The first tester suspected the same of a plant that its tripwire holds in shadow until the promotion. It showed in the tracker's tests, and such a plant now waits too
(`TestAPlantThatItsTripwireHeldTakesThePromotedVersionInItsNextWindow`, which failed first).

**Ways without a new field,** weighed on paper and not built:

| Way | Why not |
|---|---|
| Hold the promotion while an excused plant is closed | The freeze can begin after the promotion, and the link can return on any day |
| Confirm no epoch to such a plant | That ends its other candidates, and holds up its fleet files and `--to` |
| Promote without the plant's lines, and give them the version later | It changes every excuse, also in fleets that never freeze: status would call the lines current, a repeat of the file would start a second rollout, and a rollback of their old version could leave them none |

**Tests.** `TestAnExcusedPlantThatReturnsInAFreezeKeepsItsVersion`, which had been expected to fail, the two beside it, and `TestADeferredVersionWaitsUnlessTheNodeMustFallBackToIt`.

**Cost.** One optional field in HQ's answer and in the agent's. Agents and nodes of release 2 ignore it, and behave as before. HQ keeps only a version's latest rollout, so a
second one forgets the excuse.
