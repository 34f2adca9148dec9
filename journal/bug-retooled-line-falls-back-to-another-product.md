# A rollback gave a retooled line the model of its former product

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A line changed its product tag, and a rollout replaced its model. When that model was rolled back, the old product's model returned
and passed parts unmarked.

**Cause.** `makeGood` put the new release in front of all the earlier ones, and never asked whether those were still for the line.

**Fix.** `makeGood` drops the earlier releases that the line's tags do not fit. Until then they stay, so a slip in a tag still stops no line.

**Test.** `TestARetooledLineDoesNotFallBackToItsFormerProduct`, which failed first.

**Cost.** A retooled line has no fallback and no second opinion until its next release, and a rollback there needs `--to`.
