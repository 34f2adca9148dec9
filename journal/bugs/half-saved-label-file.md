# A label file was said to be unsaved, and its first 5,000 rows were saved

**Found by.** A model that tested the pages, and one that tested the plants' data, on real processes.

**How it showed.** An unknown class after row 5,000 gave "nothing was saved".

**Cause.** Only a row of each line was sent ahead, and the agent's words were about one batch.

**Fix.** A row of each class goes ahead too, and any later error says how many labels were saved first.

**Test.** `TestAFailedSendingSaysWhatWasSaved`, which failed before.
