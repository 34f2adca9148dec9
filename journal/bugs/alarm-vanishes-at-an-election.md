# A cut-off plant's alarm vanished when HQ's leader changed

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** With a blind camera, a cut link and a killed leader, status and the pages said only that the plant sent no report.

**Cause.** Alarms lived only in the leader's memory.

**Fix.** The leader commits a plant's alarms within a second of a change. The next goes by them until it hears the plant.

**Test.** `TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff`, in a browser.

**Cost.** A new kind of entry in HQ's log, which release 4 ignores, and at most one more commit a second.

**What failed.** The new entry first [kept release 4 from reading the log's copies](alarm-spoils-the-copies-for-release-4.md).
