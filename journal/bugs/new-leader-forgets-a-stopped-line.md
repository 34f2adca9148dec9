# A new leader forgot a stopped line, and shortened every silence

**Found by.** A model that tested the pages.

**How it showed.** No stopped line showed for 27 s, and a node that had been dead for 72 s had sent no report "for 26s".

**Cause.** The leader counted from its own start.

**Fix.** Agents report for how long they have not heard each overdue node. A leader that has no report of its own takes the least of those, and says "at least".

**Test.** `TestANewLeaderTakesTheAgentsWordOnASilentLine`.

**Cost.** A node that only one agent hears can show as silent until that agent's first report to the new leader.
