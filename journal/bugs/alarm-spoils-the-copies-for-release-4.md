# A line's alarm made the plants' copies of the log unreadable to release 4

**Found by.** A model that tried to break [the fix that saves alarms](alarm-vanishes-at-an-election.md), which caused it. No release had it.

**How it showed.** After an alarm, HQ lost its disks and went back to release 4. It stayed closed.

**Cause.** Release 4 takes an entry of an unknown kind for a stale change, and refuses a copy that has one.

**Fix.** The entry also holds an empty update of the totals, which release 4 applies and counts.

**Test.** `TestAnEntryOfAlarmsAlsoAppliesWhereItsAlarmsAreNotUnderstood`.

**Cost.** About 20 bytes for each such entry.
