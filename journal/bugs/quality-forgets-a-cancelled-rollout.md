# `quality` lost a cancelled rollout's labels with HQ's leader

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code. A checker of the promises met it too.

**How it showed.** The leader died after a cancellation, and 400 of about 830 labels that it had shown went for good.

**Cause.** The leader saved totals once a minute, and at once only when a whole version ended. Plants do not send a cancelled rollout's tallies again. An ended version was also forgotten before its save, which was not retried.

**Fix.** A change that cancels a rollout first commits that version's totals. A person's rollback commits them just after itself, before it answers. An ended version stays due until it is saved.

**Test.** `TestQualityKeepsACancelledRolloutsLabelsWhenTheLeaderDies` and `TestAnEndedVersionsTalliesAreDueUntilTheyAreSaved`.

**Cost.** One more commit before a cancellation, and before a rollback's answer. The rollback reaches the plants as soon as before.

**Not done.** A leader that dies between a rollback and the next commit still loses up to a minute of that version's figures, since no rollback may wait for them. Figures that are short because a plant has lost records are not marked.
