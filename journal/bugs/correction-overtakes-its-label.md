# A file's correction was sent before the label that it corrects

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** The first label was reported as contradicted, with the advice to send it as a correction.

**Cause.** The first row of each class goes ahead, and took its part's other rows along only in a file with a column of models.

**Fix.** It does so in every file.

**Test.** `TestACorrectionOrSecondLookWithAClassFollowsItsLabel`.

**Cost.** One more pass over the file.
