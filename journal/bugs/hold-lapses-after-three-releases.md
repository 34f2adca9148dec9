# A hold lapsed after three later releases

**Symptom.** With v2 held and v3 to v6 taken, `rollback v6 --to v2` served v2 unmarked. A model that had written none of the code found it. The opposite was wrong too: a hold stayed in status, and
alerted after a day, although its line had long taken v3. And `--to` gave a held version to a line with no taken release, since its check came after that case.

**Cause.** One test, whether the release is among the three whose files are kept, answered three questions.

**Fix.** Each has its own answer.

| Question | Answer |
|---|---|
| How long does a hold last? | While any line's list has the release, a retired line's too |
| When does status show it? | While a lift would change what a line serves |
| When may a plant issue it, and how long is its lift kept? | While the release's files are kept, as before |

`addRelease` is now the one guard against a new taken release of held files, and `--to` and `--initial` only word its answer. A plan keeps every alarm's hold, but a hold for first labels only while its
release is offered: a plant that stays cut off would otherwise gain a record for each line and rollout.

**Tests.** `TestAHoldOutlastsThreeLaterReleases`, `TestARetiredLineReturnsUnderItsHold` and `TestRollbackToGivesNoHeldVersionToALineThatHasNone`, on the rules.
