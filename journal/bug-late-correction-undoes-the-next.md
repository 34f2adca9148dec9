# A late copy of a correction undid the next correction

**Found by.** A model that tested the plants' data and the gate, and one that tested the pages, on real processes.

**How it showed.** A correction stalled on its way, was repeated at the other agent, and was corrected again. The old bytes then arrived and stood. Reloading the page after an upload did the same to a colleague's correction.

**Cause.** A correction was dated by its arrival, and only a repeat of the one that stood was known as such.

**Fix.** A batch may have a key, which its corrections keep as a hash. One with a known key has the time of its first copy, at whichever agent. The command makes a key for each run, and the page for each form.

**Test.** `TestALateCopyOfACorrectionUndoesNoLaterOne`, which failed before. The form's key is shown only by the tester's script.

**Cost.** A sender that gives no key is not protected. A part remembers its last 16 labels.
