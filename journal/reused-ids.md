# Labels for ids that are used again

## Problem

Serial numbers wrap, and many restart each day. A label named only an id and a line, and may come days late. At first an id was one part
for as long as the index had it. Then it became a new part after 30 minutes, and a label went to the last part judged before the label came.

That is a guess, and the manual listed the ways in which it went wrong. The worst needs no fault. Parts outside a rollout were not in the index, so
yesterday's labels waited there, and went to today's parts with the same numbers. "Defective" then lands on parts that both versions passed, and the true
labels are ignored as contradictions.

## Options

| Option | Verdict |
|---|---|
| Choose by the time at which the label came | Built first. Wrong whenever a label is later than the id's next use |
| Drop a waiting label after some time | A wrong clock then loses the labels of unique ids |
| Require the time of the verdict on every label | Always right, but every plant with unique ids would pay for it |
| Take a label back once it proves ambiguous | HQ keeps the fuller tally, so counts cannot fall |
| Index a sample of ids, and distrust a line that repeats them | Cheap, but the first parts after a wrap still get wrong labels |
| **Index every part, take an optional time, and refuse what is in doubt** | Chosen |

Only the first and the last were built.

## Decisions within it

- **A refusal is a 409, and the rest of the batch is saved.** 200 promises that every label is saved, and a sender may never read a count
  in its body. Refusing the whole batch would let one reworked part block all others.
- **The agent that takes a label writes its part's time into it.** The other agent, and one that refills a new disk, get records in another
  order. They need not choose again.
- **Times are matched by window,** since the index had that from the node's clock already. Parts with one id are three windows apart, so one either way is safe.
  The index kept its format, as a rebuild would make an agent forget its past.
- **A line that has reused an id ships its records before its labels are placed.** Otherwise a quick label would go to the earlier part. Lines with
  unique ids are spared the round trip, so a line's very first reuse can still be outrun.
- **A silent node holds up late labels only where ids wrap.** We first refused them on any line that had reused an id. One test piece and one
  dead node would then have stopped a line's evidence. It now takes ten reused ids in a row.

## Cost

A part after promotion took 1.9 µs where it had taken 0.6, in one run on one core of a busy machine. The index also grows at rest, and with random ids that
made its writes too costly: see [the index of parts](index-tables.md).

## One label in two forms

**Problem.** After an agent had been cut off, it refused labels for ids that were judged once, on lines where other ids repeat.

**Cause.** An agent that lacks a record keeps the label undated, even if it then answers 503. The sender turns to the other agent, which dates
it. If that copy came before the record, the index took the two for two parts. On a line not yet known to reuse ids it did the opposite, and
dropped the dated one. So an agent with a new disk could lose the label of an id's second part.

| Option | Verdict |
|---|---|
| Take the two for one label, on every line | Loses a label, or gives it to the wrong part, when there are two parts |
| Keep no label that got 503 | A node can hold an undated copy of one that got 200 |
| Fetch records before labels | A silent node would hold up all labels |
| **Keep both, and let the records show how many parts there are** | Chosen |

The dated label takes the id's place and is logged. The undated one waits aside, for a record that has no dated label and was judged in the half hour
before it came. The index keeps its format.

We first let a dated label take over a waiting one's finding however long before it had been judged, unless the line was known to reuse ids. A review showed
that an agent on a new disk does not know that yet, and counted one finding for two parts. The half hour now always applies.

The windows and their exceptions have since given way to [one rule](one-rule-for-ids.md).
