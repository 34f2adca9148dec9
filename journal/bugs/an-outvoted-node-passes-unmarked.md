# A node that disagreed with its peers passed defects unmarked

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** One runner of three halved its scores. Status warned, and the node plainly passed 20 of 20 defects.

**Cause.** The comparison reached only the report, because a line of two cannot tell who is right.

**Fix.** A node marks its verdicts unless it has a majority, so on a line of two both do. A peer's last scores count while it is silent, or the odd node would go unmarked whenever the sound one restarts. Maintenance removes them. The node also compares right after each load, and no longer up to 5 s later.

A node that restarts while all its peers are down has nobody to compare with, and does not mark.

**Test.** `TestANodeWhoseScoresHaveNoMajorityMarksItsVerdicts`, and `TestStatusNamesALineWhoseNodesScoreOneInputDifferently`, in which a peer's death no longer ends the warning.

**Cost.** On a line of two, the sound node marks until a person decides.
