# HQ handed out damaged model bytes with 200

**Found by.** A model that tested the core, on real processes.

**How it showed.** With one flipped bit on a replica, 30 of 30 downloads gave a whole archive with wrong weights.

**Cause.** `WriteTar` copied the files unchecked.

**Fix.** It reads chunk by chunk through the check that transfers use, which also starts the repair. The stream breaks at damage.

**Test.** `TestAnArchiveOfADamagedModelBreaksOffAndStartsTheRepair`.

**Cost.** A download hashes what it sends. The archive no longer has entries for folders.
