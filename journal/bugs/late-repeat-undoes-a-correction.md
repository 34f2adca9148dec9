# An announcement's late repeat undoes its correction

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** A repeat with the same id, 10 s after the correction, unloaded the right product on both nodes.

**Cause.** A corrected announcement ends after 8 s, and any later one counts as new.

**Fix.** None yet. Release 4 lets senders reuse ids, so a known id does not prove a repeat.

**Test.** `TestALateRepeatUndoesNoCorrection` is expected to fail.

**Cost.** None.

**Since then.** Release 6 [mends what was left open](../order-of-announcements.md).
