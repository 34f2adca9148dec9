# Runs of gained defects hid the loss of a class

**Found by.** A tester of the gate, a model, as a lead. It showed again on processes, on a busy machine, when the gate's owner ran that tester's case.

**How it showed.** A version that was better overall missed all of 18 labelled cracks, and was promoted. It was withdrawn at 55, where about 30 should do.

**Cause.** Runs are not followed by class, so each class was charged with all of a window's runs, those among the gained defects too. A better version has many of those, and their chance clusters
thinned the few cracks. That this caused the run on processes is likely, and was not shown.

**Fix.** Runs are counted within a cell, so a class bears those of each cell only as far as it has defects there.

**Test.** `TestRunsOfGainedDefectsHideNoLostClass`, which failed first. It also holds that cracks in one run prove nothing. The tester's case then passed three times of three.

**Cost.** None.
