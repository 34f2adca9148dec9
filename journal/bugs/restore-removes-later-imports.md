# A restore removed references that had been imported since the loss

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** The backup knew 20 images as removed. They were imported on empty disks, and the restore deleted them. The return of the other agent did the same.

**Cause.** States were ordered by a count of edits, which an empty catalog begins again at 1.

**Fix.** An entry names the agents' runs in which it was imported, and a removal ends only those that it names. An import that outlives a removal takes a higher count, so release 4 agrees.

**Test.** `TestARemovalEndsOnlyTheImportsThatItKnew` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the catalog. A removal that comes from a running agent of release 4 names nothing, and is still ordered by its count.

**Weighed.** A number for each import would grow without end under a nightly job. Within one run the count is right, so one number for the run is enough.

**What failed.** This first fix also let earlier imports outlive a removal, [after a restore](restore-brings-back-removed-references.md) and [at an upgrade](upgrade-brings-back-removed-references.md). An import that the removal does not name now stands only if it is the later one.
