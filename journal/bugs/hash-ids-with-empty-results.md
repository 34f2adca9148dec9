# Good parts whose ids began with # were dropped

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Where an empty cell meant good, 2 of 10 rows were saved, with exit 0, even under `--hash-rows labels`.

**Cause.** Any row with a # and otherwise empty cells was a comment.

**Fix.** Such a row is a label if it begins with one word in the column of ids, and the flag or other rows' ids say so. If only an empty cell's meaning suggests it, the command asks.

**Test.** `TestAnIDThatBeginsWithAHashIsNoCommentBesideAnEmptyResult`.

**Cost.** A file with a # in it is read up to once more. That was not timed.

**A fix that failed.** The first one refused comments such as `#shift2` among such ids, as a testing model showed. A line without a separator, or without a letter or digit, stays a comment unless empty cells have a meaning.
