# `OK?` was saved as good, and a file's last correction lost its class

**Found by.** A model that tested the clients, as leads.

**How it showed.** A row with `OK?` imported as good. Of two corrections for one part with different classes, the first was sent and the second dropped unsaid.

**Cause.** Results were read without punctuation, as the names of columns are. And rows for one part were merged by the rule for first labels.

**Fix.** A result with a question mark after its word is refused. At first only one at the very end was, and another model had `OK (?)` saved as good. A later correction's class replaces an earlier one's, as in the API.

**Test.** `TestFilesThatCouldBeMisreadAreRefused` and `TestFilesThatOnlyLookOddGiveEveryLabel`, which failed before. Neither was run on real processes.

**Cost.** A symbol after the result that a plain CSV has turned into `?` is refused too.
