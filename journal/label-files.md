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
