# The trace page counted verdicts, and called them parts

**Found by.** A model that tested the pages, on real processes.

**How it showed.** 20 parts with three views each read "60 parts".

**Cause.** It counts records.

**Fix.** It calls them pass verdicts. Counting ids would take memory for millions.

**Test.** `TestControlRoomTellsAMistypedPartFromASafeOne` has the words; the tester's script failed before.
