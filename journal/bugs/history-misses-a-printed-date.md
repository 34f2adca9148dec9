# The history found nothing for a date as its page prints it

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** "9 Jan 2027" gave no entry.

**Cause.** Only the ISO form was searched.

**Fix.** Such a date is rewritten before the search, and the time's zone is searched too.

**Test.** `TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff`, in a browser.

**Cost.** None.
