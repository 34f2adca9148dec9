# A restore brought back references that were removed after the backup

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Both disks were lost. The images were imported again and later removed, and the restore brought all 20 back.

**Cause.** [An earlier fix](restore-removes-later-imports.md) took every import that a removal did not name for a later one.

**Fix.** Imports and removals have a time, which always exceeds that of the state that they replace. Where the removal knew nothing of the import, the later one wins. Nothing but a clock can tell these two bugs apart: their states are the same. A restore still removes nothing that its agent has on a clock's word.

**Test.** `TestARemovalEndsAnEarlierImportThatItsAgentHadLost` failed before. The tester's script and its control pass. `TestAFastClocksRemovalEndsNoImportThatIsKnownToBeLater` guards the clock's part.

**Cost.** A field in the catalog, and a repeated import writes its entries again. A clock that is wrong by more than the time between two such edits orders them wrongly.

**Since then.** [The nodes keep the time of the last edit](clocks-order-references.md), and the restore has no rule of its own.
