# A restore did not repair references, and the agent then deleted their images

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** After the restore of a sound backup over a catalog with a flipped bit, the list had 0 of 20, and the images were gone.

**Cause.** A restore kept the agent's file if it was as long as the backup's. The sweep then deleted the images that no entry named.

**Fix.** A restore merges the backup's facts into the catalog, and replaces any image whose digest is wrong. The catalog is now checked hourly, and written anew from memory if it is damaged. After damage at a start, images without an entry stay.

**Test.** `TestARestoreRepairsReferences`, `TestTheScrubWritesADamagedCatalogAnew` and `TestImagesStayWhileDamageHidesTheirReferences` fail with the fix taken out. The tester's script and its control pass.

**Cost.** Such images keep their room until something names them. Damage to the catalog's end took [a further fix](damaged-last-page-loses-an-import.md).
