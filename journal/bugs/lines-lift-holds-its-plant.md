# A line's lift held its whole plant

**Found by.** It was a known issue of release 4.

**How it showed.** One of three lines rightly passed many false rejects under its hold. Once that was lifted, the same parts set off the plant's disagreement alarm.

**Cause.** A held line feeds no wider alarm, and after the lift all of its parts came back at once.

**Fix.** The plant's alarms count such a line from its hold on, and only the net disagreement beyond the share that the lift answered. The line's own alarms are as before.

**Test.** `TestALinesLiftDoesNotHoldItsPlant`, which was marked as expected to fail.

**Cost.** None measured.
