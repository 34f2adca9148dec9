# A part that lacked one of two required things was passed

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** With `reject_below` and the classes bolt and washer, scores of 0.97 and 0.02 passed.

**Cause.** The highest class decides under `reject_below`.

**Fix.** Publishing refuses `reject_below` with several classes, and says what to export instead. Letting each class reject would change the verdicts
of published versions.

**Test.** `TestPublishingRefusesThresholdsThatWouldPassDefects`, which failed first.

**Cost.** A version that is published already keeps its verdicts, and its files cannot be uploaded again.
