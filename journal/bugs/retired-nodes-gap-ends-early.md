# A retired node's gap ended a day early

**Found by.** `TestAnswersAndBackupsUnderAllFaultsAtOnce`, which a model wrote. Seeds 83, 95, 236 and 272 showed it.

**How it showed.** The node's clock was right, and its lost parts lay after the end of its gap. A trace of that time named none.

**Cause.** An agent's clock and that of any one node dated the departure, and both were slow. Agents keep the earliest date.

**Fix.** The clock of the node that has left counts too. An end that still lies before the node's last record is moved by its clock's error, or else dropped.

**Test.** `TestTheGapOfARetiredNodeEndsByItsOwnClockToo` and `TestTheGapOfARetiredNodeNeverEndsBeforeItsLastRecord` failed before.

**Cost.** The gap of a node whose clock was fast ends that much later.

**What failed.** The first half alone. By reading, a new agent can date the departure before it has the node's records.
