# What is open in records and labels

Each known issue of the README's "Records and labels", with what was tried or shown. Those on which part a label is for, and which label stands, have ended with [binding labels](binding-labels.md). The ranks run from 1, the worst, to 3.

| Issue | Rank | Why it stays |
|---|---|---|
| A backlog during a cut, of records that both agents lost to old disks after a recount | 3 | [A fix was tried and undone](bugs/refilled-agent-counts-twice.md): an old disk looks like a plain restart, which would then cost HQ the parts of a whole cut. Not shown on processes |
| A few rounded ids of 16 digits | 2 | No fix is possible from the file. Rounding `…4713` gives `…4710`, which is the true id of a neighbour, so the file is byte for byte one in which the lab inspected that neighbour. [Counting the zeros](bugs/minority-of-rounded-ids.md) finds only what exceeds chance |
| Right files that look like misread ones | 3 | Each has the bytes of a file that release 2 misread: [ids](bugs/minority-of-rounded-ids.md), [titles](bugs/rows-above-the-header.md), [headers](bugs/second-table.md), [`#`](bugs/commented-out-row.md), [notes](bugs/ditto-marks-move-a-result.md), [words](bugs/inspectors-column-is-passed-over.md). Both choices have been tried for `#` and words. A refusal names its remedy, while a wrong first label stands |
| Among those, `0: crack` under `defect` on a reject | 3 | [A fix was built and dropped](bugs/inspectors-column-is-passed-over.md), since it took a false call's `0: tadellos` for a defect. Release 2 reads the one file rightly and the other wrongly |
| Two rows that stray quotes have joined, with unlike ids | 2 | [Both choices were tried](bugs/ditto-marks-move-a-result.md): refusing them refused right notes of two lines |
| Free text that overrules the camera | 2 | [Two fixes were tried and undone](bugs/inspectors-column-is-passed-over.md), since they refused right files |
| Among that, `NOK crack`, `fail-crack` and `OK/dust` under `status` | 2 | Right files have `NOK at first`, `fail-safe` and `OK/leaks` there. [A fix for the last was built and dropped](bugs/inspectors-column-is-passed-over.md), since it refused those |
| An id with the text `\x1d` in a label file | 3 | [No fix is possible from the file](bugs/spelled-out-id-in-a-label-file.md), and one at the agent was weighed and not built |
