# Pages gave untrue advice

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** A node that waited for a person would go on "by itself", and so would the alarm of a failed challenge end. An acceptance promised too much. The watch of a dead line was "as usual", and an unknown name showed another's. A label was "judged" by a model that never saw the part. After a waiver, a page said "Soaked 10s of 0ms" and offered a waiver that was refused. Excuse was offered for a line outside the rollout.

**Cause.** Each was fixed text, or a default, that did not ask how things stood. The waiver's page also asked HQ's rule without the losses that the command gives it, and so refused the second waiver that a later loss needs.

**Fix.** The watch records whether a line sends counts, and an explanation whether a wave is waived and which losses are proven. The pages go by those, and their advice follows the manual.

**Test.** `TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff` and `TestPagesPromiseOnlyWhatALineWithSeveralProductsWillDo`, in a browser.

**Cost.** Three fields in the API's answers.
