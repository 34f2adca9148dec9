# Which column of a lab's file is the label

## The problem

The first import ranked column names, and took the best. Given a review station's `Result` (the camera's) and `Review Result` (the
inspector's), it took the camera's. Every label then agreed with the verdict, and a model of recall 0.90 was promoted with "100% recall".
Given `Part` (a drawing number) and `Serial Number`, it saved 1 label of 200. Both exited 0. A label cannot be taken back, so a wrong
guess here is the dearest kind.

## Options

| Rule | What it does with the files that we wrote to try it |
|---|---|
| Rank names (before) | Wrong on both files above, in silence |
| Refuse when two names are on the list | Misses `Review Result` unless listed, and `Inspector` whatever the list. Refuses `Status` (open, closed) beside `Result`, which is harmless |
| Refuse only when two columns disagree in some row | A daily export works until the first day on which an inspector overrules the camera |
| **Refuse when two columns could be meant, by name or by values** | Catches all of these. Passes `Status` (open, closed), `Result Date`, and `Defect` (crack, pit) |

We took the last. It costs a pass over the file before the labels are read. Two exceptions keep ordinary work possible: a trace's own
`second_opinion` column, beside which labs type their results, and an `ID` that counts 1, 2, 3. A lone `AI Result` is refused too.

Ids cannot be told by their values, so any two id-like names are refused.

## Rounded serial numbers

A spreadsheet keeps 15 digits and writes zeros for the rest, so a rounded id is a well-formed id of a neighbour. Refusing every long id
that ends in zeros was our first idea, but one true 16-digit id in ten does, so no such plant could import anything. The file is judged as a whole: it is refused
if half of its long ids end in zeros, or if one that does comes twice. A file in which a minority of rows was rounded, each to a different id, still passes.

## Quotes

`encoding/csv` with `LazyQuotes` looked like the one-line cure for `5" scratch`. It is worse than the fault: a cell that begins with a quote swallows
all rows down to the next quote, and their labels vanish with exit 0. Each row is read strictly instead, and one that breaks the rules is taken
to end with its line. Two stray quotes can still form a legal cell, so a cell whose inner lines look like rows is refused.

## Memory

The first import kept each label three times, and a 40 MB file was reported to take 2.4 GB. The reader now keeps the text and 16 bytes a part, and parses
again while it sends. A 44 MB file of 3,000,000 rows peaked at 281 MB and was checked in 7 s, on a busy 32-core machine.

# Ask once, and read no prose

## The problem

The rule above left out notes and defects, so that ordinary exports would import. To catch an inspector who overruled the camera there, release 3 read those
cells: 159 lines of rules and about 150 words in a dozen languages, for `not OK - crack`, `NOK-reworked`, `no thread` against `no issues`, and inspectors called Ng.
Each rule bred a wrong refusal, and each excuse a misread. Four expected-to-fail tests remained, and models that tried the product as users found more within an hour:
`F` under `Failed`, `Not OK=yes` and `Defects=2` beside `OK` were all saved as good, and another plant's rows labelled this plant's serials.
No list of words can end that. `OK,crack` under `result,note` is an escape, `OK,oily` is a remark, and only the plant knows which.

## Options

| Rule | Outcome |
|---|---|
| More words and rules | See above |
| Refuse every file with any other column | Safe, but every export with a date or a shift needs a mapping |
| Another column is a rival if it holds *only* results' words, or by its name | Misses `OK`, `OK`, `not OK - crack` under `inspector`, which release 3 refused |
| **By its name, or if *any* cell opens with a result's word, or it has only ticks, yes and no** | Refuses all 24 overruling files of the test. Inspector Ng costs the plant one mapping |

A false refusal used to cost a flag with every file, which is why the old rules tried so hard to avoid one. With a saved mapping it costs one command, once. That is what lets the rule be blunt.
A column with the same digit in every row is let through, or `Shift,1` and `Qty,1` would refuse most exports.

Trying files by hand then found three misreads that names alone cannot catch: `Crack=2` and `Actual=crack` beside `OK`, and `Site=p02`. The first two are settled by a fact that the plant has, its list of classes.
It also showed a harmful offer: for `P`, `F` and `R`, the only answer was that `F` means good, because `F` was on the list of words for no.
175 variants of three files, as spreadsheets and people save them, gave no misread. An added column of notes is the one ordinary form that is refused, as intended.

A refusal carries answers, each a sentence and its flags. The reader tries each on the first MiB, and joins it with the answers to the next question, so the printed command imports the file in one step.
We first meant to drop answers that end in a row's fault. That would hide the inspector's column for one typing error, and leave only the camera's on offer. They stay.

## Where the plan changed

- **Line breaks.** "A row is one line" would refuse a header that Excel wraps, and every note of two lines. Two rows that stray quotes have joined always have a separator inside the joined cell, since a row has at least an id and a result.
  So a cell without one may span lines. That one condition replaced 40 lines that compared the shapes of ids.
- **Spelled ids.** Taking `\x1d` as it stands would have turned the files of those who followed release 3's manual into unmatched labels, with exit 0. Such an id is a question. A queue's or trace's own header answers it.
- **A class on a good part** was first a question in every file. That refused `part,line,defective,class`, the manual's own columns, which an end-to-end test sends with the class that the camera suspected.
  A camera's export says `result` or `status`, so only there is it asked.
- **Other plants' rows** are left out only once someone has said what the file calls this plant. Otherwise `p01` beside `P-01` would lose rows.

## What a second model's test found

It ran 181 variants through the real command, with no misread, and 57 files through both release 3 and this reader. Three things were wrong:

- A saved `--defective '*'` made defects of `OK - dust only`, `OK?`, `#N/A` and `n/a` in later files, with exit 0. The star now leaves those to a question.
- Another plant's rows were imported under `Plant name` or `location`. More names would never be all, so a column of any name is asked about if only some of its rows have this plant's id.
- A filled-in queue was refused with "keep one" if a counter had given one id to a good and a defective part within ten minutes. Its times are exact, so only equal ones clash.

An agent on a new disk whose mate was down also read files without their saved mapping, and so took another plant's rows. It now asks, if the file has a column that it would not read. Asking about every file failed `TestAcknowledgedLabelSurvivesEitherAgentsDisk`: plain files must go on while an agent is lost.

The changelog had also named too few of the files that release 3 read and this one asks about, such as those with a shift `N` or a column `reviewer`.

## Keeping mappings

The plan would have been the simplest home, but a plant must save one while it is cut off, and headers are the plant's own business. So agents keep them. The last writer by the clock would let a wrong clock undo a correction,
and a counter for each header loses the edit of an agent on an empty disk. Each edit is therefore immutable and names those that it replaces, and agents take the union. Two that name neither leave the header unmapped, which refuses files and misreads none.

## What stays impossible

- A few rounded ids of 16 digits. The rounded id is the true id of a neighbour, which has a record too, and a lab that had inspected that neighbour would write the same bytes. Asking the agent does not help for that reason.
  Refusing every 16-digit id that ends in 0 would ask each such plant for `--ids exact`, which also turns off the check that catches a wholly rounded file. `TestAFewRoundedIDsOf16DigitsAreTakenAsTheyStand`.
- A mapping that names the wrong column, or free text under a name that says nothing, such as `result,place` with `OK,crack`. The file has the bytes of a right one.

## Folders of references

The same guess stood in the import of master images: a subfolder was refused only if its whole name was a word for the other truth. `Normal`, `0_ok` and `Gutteile` passed as defects, and a tester's 1,000 such images had a better model withdrawn.
Matching parts of names would catch those three and miss `Referenz`. So a subfolder is now taken only if it is a class of the plant, or is named. The list of words stays only as a refusal that naming cannot lift.
Reading classes from subfolders also ends a loss: `list --save` writes them that way, and adding the folder again used to leave 0 of 60 collected references with a class.
