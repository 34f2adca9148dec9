# A rollback's report proved a loss on no known defects

**Found by.** A model that tested the pages.

**How it showed.** When references withdrew a version during a short cut, the report had 0 defects where the plant had 132, and said that the line rested on no proof.

**Cause.** The agent dropped a line's counts as soon as it had withdrawn the candidate, often before they had left.

**Fix.** They stay until the plan has no candidate. The proof's three counts also go as those of labels do, which outlasts a restart. The line's basis says that it is proven worse.

**Test.** `TestALineThatWasOffScoresThePromotedVersionBeforeItServesIt` checks that the proof reaches the report. The kept counts have no test of their own.
