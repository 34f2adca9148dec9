# Rows that were ignored counted as saved, and were not named

**Found by.** A model that tested the pages, on real processes.

**How it showed.** Three of 60 rows opposed their parts' labels. The page and the command said that 60 were saved, and advised sending the whole file as corrections.

**Cause.** The agent's answer had only their number.

**Fix.** It has their places. The page and the command list them with both results, and leave them out of the count. In JSON, `saved` still includes them, as programs may expect.

**Test.** `TestPlantLabels`, changed with the fix; the tester's script failed before.
