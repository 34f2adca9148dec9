# A collected reference kept a label that had been taken back

**Found by.** A model that read the code for the plants' data.

**How it showed.** Only in a test of the package. A label without `judged` went to an id's only part, and was taken back when the id's next part came. The library was never told, so the first part's image would have stayed a known defect.

**Cause.** A part that had lost all its labels had no finding to report.

**Fix.** A part that loses a label is reported as disputed, which keeps it out of every set.

**Test.** `TestALabelThatIsTakenBackLeavesItsFindingDisputed`, which failed before.
