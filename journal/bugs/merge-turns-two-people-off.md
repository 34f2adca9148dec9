# After a restore, a plant that returned turned `two_people` off

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** The setting was turned on while a plant was cut off. A restore kept it, and the merge of that plant's plan undid it.

**Cause.** A merge takes the settings of the newest plan, and the restore had dropped the entry that would have made HQ's stand.

**Fix.** A merge never turns it off.

**Test.** `TestAMergeDoesNotTurnTwoPeopleOff`, which failed first.

**Cost.** If it was rightly turned off in the lost history, two people must do that again.
