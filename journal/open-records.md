# What is open in records and labels

Each known issue of the README's "Records and labels", with what was tried or shown. The ranks run from 1, the worst, to 3.

| Issue | Rank | Why it stays |
|---|---|---|
| A first tray through four cameras | 2 | [No fix at the time of the label](bugs/guess-at-a-parts-views.md): it has the same records as a counter in its fourth lap. Three fixes were built, among them taking the decision back later, and each let a counter's labels count for other parts |
| Opposite labels, or two corrections, at agents that are apart, one with a slow clock | 2 | [No fix is possible](bugs/agents-disagree-on-the-first-label.md): both orders leave the same bytes |
| A plant that is put back from images while it is cut off | 2 | [No fix is possible](bugs/trace-is-whole-after-images.md) that spares a plant which was only switched off. Three fixes have narrowed it |
| A crash after a plant's own rollback is a gap | 3 | [A fix was tried and undone](bugs/later-crash-is-a-gap.md), since it hid real gaps |
| A correction's key, if its agent is lost before the other's upgrade | 3 | [No fix is possible](bugs/late-correction-undoes-the-next.md): release 2 stores no key |
| A backlog during a cut, of records that both agents lost to old disks after a recount | 3 | [A fix was tried and undone](bugs/refilled-agent-counts-twice.md): an old disk looks like a plain restart, which would then cost HQ the parts of a whole cut. Not shown on processes |
| A label without `judged` that is dropped when its id comes again, under a node's wrong clock | 2 | What [the fix](bugs/later-part-drops-a-label.md) leaves. Its first form trusted a node's clock further, and misplaced labels |
| A label that `plant find` lists twice under a fast clock | 3 | [The fix was tried](bugs/label-is-listed-twice.md), and hides an earlier part's label |
| A mistyped label without the nodes' clocks | 2 | [Both rules were tried](bugs/label-goes-to-a-later-part.md), and the stored label cannot tell the cases apart |
| A few rounded ids of 16 digits | 2 | No fix is possible from the file. Rounding `…4713` gives `…4710`, which is the true id of a neighbour, so the file is byte for byte one in which the lab inspected that neighbour. [Counting the zeros](bugs/minority-of-rounded-ids.md) finds only what exceeds chance |
| Right files that look like misread ones | 3 | Each has the bytes of a file that release 2 misread: [ids](bugs/minority-of-rounded-ids.md), [titles](bugs/rows-above-the-header.md), [headers](bugs/second-table.md), [`#`](bugs/commented-out-row.md), [notes](bugs/ditto-marks-move-a-result.md), [words](bugs/inspectors-column-is-passed-over.md). Both choices have been tried for `#` and words. A refusal names its remedy, while a wrong first label stands |
| Among those, `0: crack` under `defect` on a reject | 3 | [A fix was built and dropped](bugs/inspectors-column-is-passed-over.md), since it took a false call's `0: tadellos` for a defect. Release 2 reads the one file rightly and the other wrongly |
| Two rows that stray quotes have joined, with unlike ids | 2 | [Both choices were tried](bugs/ditto-marks-move-a-result.md): refusing them refused right notes of two lines |
| Free text that overrules the camera | 2 | [Two fixes were tried and undone](bugs/inspectors-column-is-passed-over.md), since they refused right files |
| Among that, `NOK crack`, `fail-crack` and `OK/dust` under `status` | 2 | Right files have `NOK at first`, `fail-safe` and `OK/leaks` there. [A fix for the last was built and dropped](bugs/inspectors-column-is-passed-over.md), since it refused those |
| An id with the text `\x1d` in a label file | 3 | [No fix is possible from the file](bugs/spelled-out-id-in-a-label-file.md), and one at the agent was weighed and not built |
