# Damage to the catalog's last page lost an import in silence

**Found by.** A model that tested the fixes on real processes.

**How it showed.** With one bit flipped, the list and a backup exited 0 without 20 masters, and their images were swept away.

**Cause.** The log cuts off a damaged last entry, as a write that a crash has torn.

**Fix.** Every save ends with an empty page, and an older log gets one at the start.

**Test.** `TestNeitherAgentIsWholeAfterDamageToTheOnlyCopyOfTheLastImport` failed before. The tester's scripts and their controls pass.

**Cost.** About 40 bytes for each save. Damage that takes both pages, such as a lost last sector, still looks like a torn write.
