# A line that was off went "back", unscored, to a version that it never had

**Found by** a tester of the fixes to going back, a model, on processes.

**How it showed.** A line was off on v1 while v2 and v3 were promoted, and the fleet was then sent back to v2. On its return it served v2 at once, which missed all of its master defects.

**Cause.** HQ goes by the line's list, which has v2 although the line never ran it. The agent corrected that for a candidate, but tried no good version that was marked `SentBack`.

**Fix.** The agent also tries such a version if the line runs files that became good before it. The line may then pass it over for v3, from where it looks like a way back again, so
the trial also stays while a node or the plan records the passing. Nodes and HQ now record that for a `SentBack` version too. Its loss withdraws nothing.

**Test.** `TestAPromotedWayBackIsTriedOnALineThatNeverReachedItsVersion`, which failed first.

**What is left.** The promotion replaces the version's earlier place in the list, so this goes by the fleet's order. A line that got its versions in another order was still spared, which was [mended later](way-back-in-another-order-is-not-scored.md).
