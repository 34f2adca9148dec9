# Two views in a filled-in trace saved a defective part as good

**Found by.** A model that tried to break the fix for [traces that label later parts](filled-in-trace-labels-later-parts.md), which caused it. No release had it.

**How it showed.** With OK on a part's first row and NOK on its second, the import exited 0, and 5 of 5 defective parts stood as good.

**Cause.** The check for opposite results took two exact times for two laps, as is right for a queue. A trace has a row for each view.

**Fix.** A trace's near times name one part, so the file is refused.

**Test.** `TestTwoViewsInATraceMustAgree`.

**Cost.** Two views that agree are both sent, and counted as two saved rows.
