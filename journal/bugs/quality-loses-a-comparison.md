# `quality` lost a version's comparison when its baseline was rolled back

**Found by.** A model that tested the core of release 4 left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** After `rollback v2`, the gained defects of v3 fell from 38 to 7.

**Cause.** Plants then send their tallies again without v2's opinions, which must decide nothing any more. The figures were made of the same tallies.

**Fix.** HQ keeps what such a tally has lost beside it, for the figures alone.

**Test.** `TestTheFiguresKeepAComparisonWithABaselineThatIsRolledBack`.

**Cost.** A field in HQ's log of totals, which release 4 ignores.

**Not taken.** Keeping the old tally. Gains over the withdrawn version would then hide a loss against the new baseline.
