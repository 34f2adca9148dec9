# No column is left out unasked

## The problem

`part,line,result,Kontrola` with the row `A-1,l01,OK,wadliwy` was saved as good, with exit 0. So were a Czech and a Chinese review, a finding in a column without a name, and `id,piece` with names for ids gave labels to the parts 1 and 2.
A column counted as harmless unless its name or values were on a list. [We had called the opposite rule safe](label-files.md#options-1), and rejected it because every export with a date would need a mapping.
Each release since has added words, and each tester has found the next one. A first label stands, so the mistake lasts.

## Options

| Rule | Outcome |
|---|---|
| Add Polish, Czech and Chinese | Mends three files |
| Ask about unknown columns of text only | Misses `Wady,2`, a column of piece numbers, and a review that is still empty. A layout would be asked about on one day and not the next |
| One flag that leaves out all other columns | A script would carry it for ever, and drop the column that the lab adds next year |
| **Read only the manual's names. Every other column is read by a flag, or named in `--ignore-column`** | Asks about all of the files above |

The lists of hints, notes, machines' words, stems and further names are gone, and so are the tests for what looks like an id or a trace. Values still choose which answers are *offered*, which decides nothing.
The words for results stay, since a word that is not on that list is asked about.

The API had the same rule, with a list of six misspellings such as `secondLook`. We had it refuse every unknown field too, unless the address named it in `?ignore=`. [That was undone](#what-a-tester-found).

## What deleting the lists broke

Release 5's mappings name only what its lists did not find. Three of them would have been misread, which we found by reading, and `TestAMappingOfRelease5MisreadsNoFile` has them.

- Saved words for a column `Befund` were dropped once that column had to be named, so `accepted` turned from defective to good. The command now asks whether they are its words.
- Under `Passed`, `yes` meant good by the column's name. A saved `--defective '*'` would have taken it. The star now covers no yes or no.
- A saved `--plant Ulm` had no column left once `Standort` was unknown. That is asked too.

An agent of release 5 drops the ignored columns from its copy of an edit, and edits were merged by id, so it would have kept asking after its upgrade. The fuller copy now wins.

## A partial batch

One label of a retired line gave 400 for a whole partial batch. The cause was general: `partial` covered only doubts about a label's part, and the parser stopped at any other fault. It now lists each.
Files relied on that 400, and sent one row of each line and class first, so that it came before anything was saved. That reordering is deleted: a file's sound rows are saved, and the others are named.

## The cost

One command for each layout. Until then its files are refused. A column that was once called harmless is not looked at again.

## What a tester found

A second model upgraded a plant's agents from release 5, one at a time, under a sender that adds `"lot": 7` to each label. Release 5 saved it. The new agent answered 400, and with `partial` it answered **200 with nothing saved**. Status showed neither.
Release 5's OpenAPI document forbade such fields, but its agents took them on purpose, and two changelogs told senders to rename only those that clash.

The two cases differ. A file stays on its disk, and a person reads the question. A program may keep no copy, and the manual tells it to repeat only a 503. It also states `defective` itself, so no unknown field is taken for the result.
The gain was to catch a misspelt option when a sender is written. So release 5's rule is back, and the answer lists `ignored_fields`, which catches that too.

Twenty-two files tried foreign and nameless columns, names that are only a sign, repeated names, extra cells and a second header. A finding was dropped only where it stood under the manual's `model` or `inspector`, in an unknown word. No fault showed in a mapping of release 5, which was extended beside an agent of release 5 and survived that one's upgrade.
