# A node started on a later release's marks

**Found by.** A model that tested the core on real processes.

**How it showed.** The node ran with a `reference-marks.json` of format 99.

**Cause.** It read the file only when an agent called.

**Fix.** A start checks that file, the timestamp beside it, and the peers' scores.

**Test.** `TestANodeDoesNotStartOnAFileOfALaterRelease` was written with the fix. The tester's script failed before, and now passes with its control.

**Cost.** Three small reads at the start.
