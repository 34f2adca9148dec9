# `quality` lost a cancelled rollout's labels with HQ's leader

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code. A checker of the promises met it too.

**How it showed.** The leader died after a cancellation, and 400 of about 830 labels that it had shown went for good.

**Cause.** The leader saved totals once a minute, and at once only when a whole version ended. Plants do not send a cancelled rollout's tallies again. An ended version was also forgotten before its save, which was not retried.

**Fix.** A change that cancels a rollout first commits that version's totals. A person's rollback commits them just after itself, before it answers. An ended version stays due until it is saved.

**Test.** `TestQualityKeepsACancelledRolloutsLabelsWhenTheLeaderDies` and `TestAnEndedVersionsTalliesAreDueUntilTheyAreSaved`.

**Cost.** One more commit before a cancellation, and before a rollback's answer. The rollback reaches the plants as soon as before.

**What remains.** No rollback may wait for figures, so [the agents send them again](quality-lacks-the-last-labels.md). A row is not marked if its plant has lost records. It says how many parts and labels it rests on, its rates are of those, and no decision reads it. A mark could not be trusted either: every row lacks up to a batch of parts and the labels still to come, and a plant that has lost all disks cannot know what it had. A trace is the answer that must be whole, and it names its gaps.
