# Other plants' and lines' rows of a label file labelled this line's parts

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** With `P01` and `P02` under `Location`, 20 good parts got the labels of another plant's. With `--line l01`, so did 20 whose rows said `l02` under `Cell`.

**Cause.** Three checks each looked for known names in their own way, two of them letter for letter, and only among a column's first 32 values. With `--line`, none looked for lines.

**Fix.** The survey counts every cell that has the name of the plant, or of a line or model, in any case and also as a formula. All checks read those counts.

**Test.** `TestThePlantsNamesAreNoticedInAnyColumnRowAndSpelling`.

**Cost.** A file with `--line` whose other column names another line, such as where the part was inspected, needs `--line-column ''`.
A tester showed that this includes a column of shifts where lines are called 1 and 2. Such a file is ambiguous, so that stays.
