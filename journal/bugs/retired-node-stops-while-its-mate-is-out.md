# A retired node stopped while its only mate was out for a rollback

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A plant came back to a rollback and a new roster. One node left to fall back on its mate's word, the mate was retired a round trip
later, and the line stood for a load.

**Cause.** A node that was no longer listed stopped with no turn.

**Fix.** If its line goes on, the plan waits, saved, while the node takes the turn of one that is told to stop. It keeps the deadline, since no gate
watches it any more. The cap does not bind it, or a replacement that is not built yet would count as out.

**Test.** `TestARetiredNodeJudgesUntilItsMateIsBack` and two more in that file failed first. The tester's script passes.

**Cost.** A retired node may judge for a minute and a load longer.
