# Damage to the catalog's last page lost an import in silence

**Found by.** A model that tested the fixes on real processes.

**How it showed.** With one bit flipped, the list and a backup exited 0 without 20 masters, and their images were swept away.

**Cause.** The log cuts off a damaged last entry, as a write that a crash has torn.

**Fix.** A file beside the log says how far it was synced. A log that ends earlier counts as damaged, until the other agent or a restore names its images, or a person has been told.

**A fix that failed.** At first every save ended with an empty page. A lost last sector took both pages, and still looked like a torn write.

**Test.** `TestNeitherAgentIsWholeAfterDamageToTheOnlyCopyOfTheLastImport` and `TestTheLossOfTheCatalogsEndIsNotTakenForATornWrite` failed before. The tester's scripts and their controls pass.

**Cost.** Two more syncs for each save of the catalog, which is at most once a second while images are collected.
