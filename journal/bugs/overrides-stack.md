# A line's threshold lost to its plant's, and two overrides could pass every part

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A plant turned pits on from 0.8 and its line asked 0.3 for all: a pit of 0.5 passed. With one class turned off by the plant and the
other by the line, everything passed.

**Cause.** Each override was read and checked against the model's own thresholds, and they were then stacked.

**Fix.** Publishing checks each line's override on top of its plant's, and refuses both cases. The tester suggested reading the line's against the
plant's. That changes the verdicts of a published version, and during an upgrade two nodes of a line would disagree.

**Test.** `TestPublishingRefusesThresholdsThatWouldPassDefects`, which failed first.

**Cost.** Such a file must name the class in the line's override. A published version keeps its thresholds.
