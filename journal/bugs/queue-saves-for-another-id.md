# The queue said "Saved", and the part got no label

**Found by.** A model that tested the pages, on real processes.

**How it showed.** It took an id with a line break inside, as from a QR code of two lines.

**Cause.** A browser sends a field's LF as CRLF, and the page ignored that the label fitted no part.

**Fix.** The form has the id as a trace spells it, and the page says so if a label fits no part.

**Test.** `TestTheQueuesFormKeepsAnIDWithALineBreak`, written after the fix; the tester's script failed before.
