# Skipped plants' labels withdrew a version just after its promotion

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Two plants were skipped as status advised. v2 was better on the only line that had it, and was withdrawn a second after the promotion.

**Cause.** HQ keeps the fullest tally that it has heard of each wave, and the fleet's watch added up all that it kept.

**Fix.** `State.Evidence` chooses when deciding. A plant in which no line has the release counts for nothing. `Rollout.Departed` records the plants that a line has left, by a skip or a fleet file, and their waves do not count either. The stored tallies stay, so `quality` loses nothing.

**Test.** `TestASkippedPlantsCountsWithdrawNoPromotedVersion` and `TestTalliesThatHaveASkippedLinesPartsDecideNothing`.

**Cost.** After one line's skip, HQ's watch lacks the rollout's labels from that plant's other lines. The plant's own watch has them.

**A line that is retired after the promotion** left its counts in its plant's totals, which name no line. A fleet file now records `Departed` too, and a total counts only if all of its parts are from a later epoch. HQ's watch then lacks that plant's earlier labels, and once totals are joined, that day's. `TestTalliesThatHaveARetiredLinesPartsDecideNothing`.
