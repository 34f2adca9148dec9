# `rollback --to --wait` exited 1 for a refusal that the command had just answered

**Found by.** The owner of another area, a model, on real processes.

**How it showed.** A line's only node refused to leave v1 for v2, which did not load. `rollback v1 --to v3 --wait` exited 1 at once, and the node went to v3 seconds later.

**Cause.** HQ took the node's last report, which was about v2, for a refusal of the new plan.

**Fix.** If a line has got its newest version since the rollback, a refusal that is about another one counts as waiting.

**Test.** `TestARefusalFromBeforeALineGotAnotherVersionEndsNoWait`, and the `--wait` in `TestAVersionThatIsNeverACandidateIsCheckedToo`.

**Cost.** If such a node goes on refusing the other version, `--wait` gives that reason with exit 3 at its timeout, and not with 1 at once.

**Tried and dropped.** Going by the report's epoch. A node that refuses keeps the epoch from before the rollback, so no refusal of a `--to` counted any more, as `fallbacks.txtar` showed.
