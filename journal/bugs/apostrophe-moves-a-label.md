# The queue's file gave the label of `'123` to part `123`

**Found by.** A model that tested the clients, on real processes.

**How it showed.** The file from `plant queue` was filled in and sent back. It exited 0, and the other part had the label.

**Cause.** A label file takes an apostrophe before a number for a spreadsheet's mark of text, and queues and traces wrote an id's own apostrophe as it is.

**Fix.** They spell a leading apostrophe before a digit as `\u0027`, which label files, `find` and `trace --part` already read.

**Test.** `TestAnIDsOwnApostropheComesBackFromATraceOrAQueue`, which failed first. The tester's script no longer finds the label on the other part.

**Cost.** A program that reads such ids from a trace's CSV sees the spelling. JSON has them unchanged. A lab's own file must spell the id so too, since `'123` there still means `123`.
