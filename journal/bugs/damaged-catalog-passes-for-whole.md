# A list and a backup passed for whole after damage that no agent could repair

**Found by.** A model that read the code, and showed it in a test of the package.

**How it showed.** One agent's catalog had a flipped bit, and the other's disk was new.

**Cause.** The references counted only what the other agent might have.

**Fix.** Both are partial while the disk has images that damage has left without a reference. A restore that names them ends that. So does the next import or removal, which exits 3 and says how many are lost, since collected ones may never come back.

**Test.** `TestAListIsPartialWhileDamageHidesReferencesThatNoAgentHas` fails with the fix taken out.

**Cost.** A field in the catalog's pages, and `lost` in those two answers. A power cut in the middle of a write of the catalog can look the same.

**What failed.** In the first fix any edit ended the warning without a word. A model that read it objected.
