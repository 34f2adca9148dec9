# Status called a line watched while its labels could prove nothing

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A version lost half of the defects on a line whose lab never inspected a `reinspect` part. It stayed, and status listed nothing.

**Cause.** `labelledLines` counted labels in windows that count for nothing.

**Fix.** It counts only windows whose labels compare the versions.

**Test.** `TestOnlyLabelsThatCountMakeALineWatched`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** None. No metric has the unwatched lines yet.

**Tried and dropped.** Using the comparison of a window whose passed parts have only finds was dropped on paper. A later station that reports every escaped
defect also adds to the lost ones, and beside a small lab that would withdraw an equal model.
