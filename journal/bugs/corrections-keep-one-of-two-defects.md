# A file of corrections kept only one of a part's two defects

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** On a line with two models, corrections to a crack and to a burr saved only the burr, with exit 0.

**Cause.** A later correction replaces an earlier one, in the file and at the agents.

**Fix.** Where models share parts, such a file is refused until it names each row's model.

**Test.** `TestCorrectionsThatGiveASharedPartTwoDefectsMustNameTheirModels`.

**Cost.** Such a file needs a column for the model. This was read from the fix, and not measured.
