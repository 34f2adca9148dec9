# The camera's verdicts became labels beside a column of defects' names or ticks

**Found by.** Two models, which tested the clients and the operator's tools, on real processes.

**How it showed.** Beside the camera's `Result`, an inspector's `Finding` had OK or a defect's name; beside `verdict`, `defective` had an x or nothing. Both files imported with the camera's column.

**Cause.** A column counted as a possible result only if most of its values were known words.

**Fix.** A row on which another column with a result's name says the opposite refuses the file, and so does a word such as "false call" in any column of a defective row. Naming the column ends the doubt.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** An inspector's column with an unknown name and unknown words is still passed over. So is a class on a good part.

**Tried or weighed.** Making every column with a result's name a candidate would refuse files in which `Status` is open or closed, or `Defect` merely names what `Result` found.

**Second look.** A model that tested this fix on real processes had right files refused: `NULL`, a dash or `ohne` under `defect`, the camera's class `no_defect` on a missed defect, and a reworked part without a tick under `Ausschuss`. A list of words for nothing can never be whole, so a word also counts as one if most good parts have it and defective parts have others. "No defect" overrules only in a column of results or of notes, a camera's column never does, and nor does a missing tick for scrap. `TestFilesThatRelease2ReadRightlyStillImport` failed before. An unknown word under `defect` is still refused in a file without defective parts, where it could as well name an escape.

**Third look.** A model that tested the second fix on real processes had six of six files import with the camera's verdict as the label, so that the inspector's finding, sent next, was contradicted. All were refused before that fix, and release 2 imports them too. There are three causes, in `overrule.go`. `saysNothing` takes "no" and any word for an empty cell, and so `no thread`, `no_washer` and `kein Gewinde`. A defect that over half of the passed parts have, as in a list of escapes, is taken for the file's word for none. And `no defect found` overrules only in a column of results or notes, which `analysis` is not.

**The plainer rule.** Twelve rows of `OK,crack` and twelve of `OK,rien` are the same file but for one word, and so are `OK,no thread` and `OK,no issues`. No count and no grammar tells them apart, only the word's meaning. So the counting is deleted, each row is judged alone, and the guard lists what is allowed: under a name such as `defect`, a good part may have a word for none, followed only by general words such as "issues" or "gefunden". All else is refused, and the message now quotes both cells. A refusal costs one flag, while a wrong first label stands. `analysis` and `teardown` count as notes. `TestFilesInWhichAnInspectorOverrulesTheCameraAreRefused` was expected to fail, and now passes.

Three readers ran over the same generated files, whose truth is model-labelled. The model that wrote them also wrote the lists of words, so the figures flatter the new reader: it put in five expressions for a good part that the lists lack.

| Files that import | Release 2 | Before | After |
|---|---|---|---|
| Of 3,068 right ones: 8 headers, 60 ways to say "no defect", 3 mixes of results | 2,912 | 2,466 | 2,762 |
| Of 708 in which an inspector overrules the camera | 708 | 617 | 252 |
| Of 283 forms in which people and spreadsheets save five samples | 225 | 225 | 225, all with the same labels |

**Cost.** 70 right files that imported before now need `--result-column`. All have one of those five expressions on their good parts, such as `tadellos` or `no crack`. The wrong files that still import have free text under `finding`, `note` or `defect type`. **That is open**, and `TestFilesInWhichFreeTextOverrulesTheCameraAreRefused` is expected to fail: with `oily` for `crack` the same file is right, so refusing it would stop every lab that writes remarks on good parts.

**Tried and undone.** Taking "no defect found" for a false call in any column refused the right files in which an X-ray or another test says that of a part that failed elsewhere. And a model that tested the clients had `OK,crack` saved as good under `result,class`. Refusing that as under `defect` failed `TestBetterModelThatIsBlindToOneClassIsRolledBack`, whose lab re-inspects rejects and leaves the suspected class on the good ones. That file is right and has the same rows, so this is open with the free text.

**Fourth look.** A model that tested these fixes on real processes had four files import that their parent refused: `NOK?` under `finding`, `no - crack` under `passed`, `no - only dust` under `defective`, and the defect `empty`. Each fix had made a reader stricter about what counts as an answer, and in another column what is no answer opposes nothing. A cell is now read both whole and by the answer that it opens with, and either reading can refuse the row. That also refuses `NOK - crack` on a passed part. `empty`, `blank` and `leer` mean none only in brackets, as a pivot table writes them. `TestFilesThatCouldBeMisreadAreRefused` failed before for each. The cost is that a good part with a bare `blank` under `defect` needs `--result-column`. `no only dust`, with no mark, is still a defect like `no thread`. The comparison above was not run again.

**Fifth look.** The next tester, also a model, suspected that `n. a.` and `No. 3` under `defect` on a reject were now read as "no", which refused right files. They were, and are now taken for abbreviations. `TestFilesThatRelease2ReadRightlyStillImport` failed before for both. The tester also showed on real processes that only the first run of letters counts as the answer, so `not OK - crack` and `n.i.O.?` overrule nothing.

**One reading of a cell.** In a column with a result's name, the answer is now all that comes before the first mark, and is read as a whole cell would be. Only a cell without an answer, or with a doubt, is still taken for a tick. Reading each cell both ways had also refused right files that release 2 took, such as `no - crack` under `passed` on a reject, and `no - only dust` under `defective` on a good part. `TestAnAnswerOfSeveralWordsOverrulesTheCameraAlsoWithAReason` and `TestFilesThatRelease2ReadRightlyStillImport` failed before. The old and new reader ran over 2,100 generated files (5 columns, 2 results, 21 answers, 10 endings), and the model that made the change read every difference: the newly refused ones open with an answer against the result, or with `N/A` under `passed` on a good part. The cost is that `0 - other`, as a code under `defect` on a reject, needs `--result-column`, as a bare `0` does. Notes are not cut at a mark, since `no defect - but it leaks` is a right remark on a reject.

**A reason without a space, and the inspector's column.** A tester, a model, had `NOK-crack` and `NOK/crack` under `status`, and `not OK - crack` under `inspector`, import with the camera's result. A mark ended an answer only beside a space,
and `inspector` was read as a note. Now a slash ends any word for a defective part, and a hyphen or underscore ends those that begin no compound, unless the rest takes the answer back, as in `NOK/OK` or `NOK-reworked`.
A column `inspector` is read as a result's if most of its values open with an answer that is no surname. Both tests in `answers_test.go` failed before.

Three readers ran over generated files, whose truth is model-labelled by the author of the fix: 18 columns, about 470 cells, both results and 5 sets of other rows.

| Files that import | Release 2 | Before | After |
|---|---|---|---|
| Of 42,232 right ones | 40,362 | 34,824 | 35,310, with all of the 34,824 |
| Of 42,120 in which the cell overrules the camera, many under names that are never read | 40,266 | 25,828 | 20,686, all among the 25,828 |

Four samples, in the forms in which people and spreadsheets save them, gave the same answers before and after, and release 2's labels wherever it took them.
The cost is outside those files: a good part with `NOK-` and an unknown word for a repair needs `--result-column`, as it did with a space, and so does a file whose inspectors are mostly `OK/AB` by their initials.

**Built and dropped.** Cutting `OK/dust` in the same way refused 94 right files, most with `OK/leaks` or `OK-Lehre klemmt` on a reject, and let 36 wrong ones in.
And `0: crack` under `defect` was read as a defect's code if the column also had a code above 1, the 0 always had the same text, that was no word for none, and no good part had it. That took lists such as `0: crack`, `1: dent`, `2: burr`.
But it also saved a false call as defective where the list began with `0: tadellos` or `0 - only dust` and the inspector had looked only at rejects. The two files differ in one word's meaning, and a refusal costs one flag.
`TestFilesThatCouldBeMisreadAreRefused` now has the second.

The next tester, a model, had `NG - crack` under `inspector` taken for a surname, and `n/a` on the rows that nobody had inspected for names. A surname must now be spelt like one, or be followed by a comma or slash,
and words for nothing count as empty cells. `TestAnInspectorsAnswerOverrulesTheCameraAlsoWithAReason` failed before. In the comparison above, every right file still imports that did before.
