# Three files of the identity folder were ignored in a newer format

**Found by.** A tester who checked a record of clients' requests, a model that had written none of the code.

**How it showed.** A node overwrote a newer `home.json` and `last-start.json`, and an agent started without its sign-outs.

**Cause.** A newer format was taken for damage.

**Fix.** It ends the start, and names the file.

**Test.** `TestAMachineRefusesANewerFileInItsIdentityFolder`.

**Cost.** None found.

**Second look.** A model that checked the promises on real processes found the same for the agent's `hq-time.json`, and reading showed it for `cut-off.json`. Both now stop the start (`TestAnAgentRefusesNewerNotesOfTime`, written with the fix; the tester's script failed before).
