# A missed version serves unscored once the line's last one is rolled back

**Open. Found by** a model that tested the core on real processes. The attempt is a model's too.

**How it shows.** A plant is cut off while v2 and v3 are promoted, and they catch half of a line's master defects. v1 is rolled back, and the plant returns. The line goes to v3,
scores nothing and marks nothing. If the plant returns before the rollback, it marks every verdict, and status lists it.

**Cause.** If no node runs a version that is still good, `scoring.running` takes the line to run the newest, so there is no trial. None could be finished, since no node may load the version to compare with.

**Tried, and undone.** If the line had defects among its references, and every node that the agent had heard was on a version from before all good ones, the agent named them all as worse.
The nodes then passed them over. One run each, on processes:

| Case | With the attempt |
|---|---|
| The bug | Mended: every verdict was marked, status listed the line, and `rollback --to` ended the marks |
| v3 is sound, and the operator says `rollback v1 --to v3` | Wrong: the line marked every verdict until the command was repeated. HQ gives no new place to a version that is already a line's newest, so the plan does not say that it was named |
| A line of three has scored and serves a sound v2, one node has been off since v1, and v1 is rolled back. The mates and agents lose power, and that node starts first | Wrong: it passed v2 over, HQ recorded that, and all three nodes marked every verdict with no end |

So a line with a sound version could send every part to re-inspection after an ordinary fault.

**Weighed, and not built.** The rule could wait until every node of the line has been heard and none has ever loaded the version, and HQ could give a missed version a new place when `--to` names it.
The bug would then stay wherever a node is off or starts first, and `--to` would still need its repeat on a line that was off in a plant that had not missed the promotion.

**Test.** `TestALineWhoseLastVersionIsRolledBackVouchesForNoneThatItMissed` is expected to fail.
