# `--model` saved one camera's results under the other's name

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** With a mapping for the column `top`, `--model bore` saved that column as the labels of bore.

**Cause.** `--model` won over the model of the column.

**Fix.** It is refused if the mapping, or else the column's name, gives the column another model.

**Test.** `TestOneModelsColumnIsNeverSavedForAnother`.

**A gap in that fix.** A later tester, also a model, saved `hub audit result` for the model `shaft`: one more word hid the name. A column that mentions a model is now that model's. `TestAColumnThatMentionsOneModelIsNotSavedForAnother`.

**Cost.** Such a file is refused until the command names the right column. This was read from the fix, and not measured.
