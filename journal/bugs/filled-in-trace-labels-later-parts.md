# A filled-in trace labelled later parts that had the same ids

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** The traced parts had expired, and their ids had come round. All 10 labels went to the later parts, although each row had its verdict's time.

**Cause.** A trace calls that column `time`, which in other files is the time of the inspection, and is ignored.

**Fix.** In a trace it is read as `judged`.

**Test.** `TestAFilledInTraceNamesEachVerdictByItsTime`.

**Cost.** A trace whose times a spreadsheet has rewritten is refused, until `--judged-column ''` is given, which the refusal offers.

**A fix that failed.** The first one took two views of a part for two laps ([the bug](two-views-in-a-trace-saved-a-defect-as-good.md)).
