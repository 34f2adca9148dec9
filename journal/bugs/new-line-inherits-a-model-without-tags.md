# A restored HQ gave a new line the model of another product

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** HQ had learned of a knuckle model from a plant's plan, and handed it on to a new shaft line.

**Cause.** A plan carries no tags of models, and no tags means any line.

**Fix.** No line inherits a version whose files HQ lacks. It gets none, and the answer asks for `--initial`.

**Test.** `TestNoNewLineInheritsAVersionThatHQKnowsOnlyFromAPlan`, which failed first.

**Cost.** After a restore, publish such versions again before adding lines.
