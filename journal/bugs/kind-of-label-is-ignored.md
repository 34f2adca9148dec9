# The labels API took a misspelt second look, or a batch of corrections, for first labels

**Found by.** A tester, a model, as a lead from reading. A test of the package showed it.

**How it showed.** `"second-look": true` in a label, as the command's flag spells it, and `"correction": true` or `"second_look": true` beside `labels`, gave 200. The labels were stored as first ones.

**Cause.** Unknown fields are ignored, and the few that are refused did not include these.

**Fix.** They give 400 if they are `true`. Any other value changes no meaning, and is still ignored.

**Test.** `TestAMisplacedOrMisspeltKindOfLabelIsRefused`, which failed first.

**Left.** Other spellings are ignored as before. To refuse every unknown field would stop the programs that send their own.
