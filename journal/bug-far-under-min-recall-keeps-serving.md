# A version that was far under `min_recall` went on serving

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** With the comparison off and every label right, a version of recall 0.55 still served after passing 160 of 380 defects.

**Cause.** The allowance of 6% for wrong audits covered every miss, and only lines with no second opinion could be sent back on less.

**Fix.** What the old version catches and the new one does not is a miss, so the comparison proves a recall under the floor without audits. A line with second
opinions also goes back on its audits, if the old version is shown to do better there.

**Test.** `TestDecide` and `TestALineWithSecondOpinionsGoesBackWhenItIsFarUnderMinRecall`. Both were seen to fail with the fix taken out.

**Cost.** None seen. With no second opinion and very few defects, wrong labels can still explain the misses.
