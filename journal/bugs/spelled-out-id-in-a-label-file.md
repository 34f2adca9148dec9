# A label file cannot name an id with the text `\x1d` as the station sent it

**Found by.** A tester, a model, from reading. It is open.

**How it showed.** On real processes a station sent the id `10LOT\x1d21`, with a backslash. `plant find` found it, since it looks an id up both ways. A label file with the same text gave one label that fits no part. With `10LOT\x5cx1d21`, as a trace gives the id, the label found its part.

**Cause.** A file may have its ids from a trace or the queue, which spell a control character out in just that way. Release 2 reads it alike.

**Why it stays.** The two files have the same bytes, so the reader cannot choose, and reading the text as it is would break the queue's own file for every GS1 code.
An agent could try the spelled-out form of an id that has no part. That misses a separator at the end of an id, which is trimmed once it is decoded, and any label that comes before its record.
It would take both readings in the batch and in the stored label, which is a new field that release 2 drops. Neither was built. The command counts such labels as fitting no part, and the manual gives the spelling.

**Test.** `TestAnIDThatLooksSpelledOutIsLabelledAsTheStationSentIt` is expected to fail.
