# After two boots were cut short, a candidate had no second opinion for good

**Found by.** A model that tested [the mend for crashed incumbents](crashed-incumbent-is-dropped.md) on real processes.

**How it showed.** The nodes were killed twice while they loaded the good version. They then served the candidate with no comparison, and the rollout asked for labels for ever.

**Cause.** The stand-in gives no opinion until the lost version has had another try, and a version that seems to kill the node gets none.

**Fix.** The node waits for that try only after a failure that it has survived.

**Test.** `TestAStandInGivesTheSecondOpinionIfTheLostVersionWillHaveNoTry`, which fails without the fix. The tester's script passes.

**Cost.** In that case the candidate is compared with the older version.
