# `model tune --on` erased a line's thresholds by class

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** The cracks' threshold went from 0.2 to 0.7 without a word, and a crack at 0.6 passed.

**Cause.** The check looked only at the override that it had just made.

**Fix.** It also refuses if the thresholds that the plant or line inherits differ by class.

**Test.** `TestTuningAPlantOrLineErasesNoThresholdsByClass`.

**Cost.** `model tune` refuses more cases. This was read from the fix, and not measured.
