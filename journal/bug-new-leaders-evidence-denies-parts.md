# The report on a rollback said that the version had judged no part

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A version was rolled back while HQ had no majority. The report said that it had passed about 900 parts, and that the gate had "0 parts judged, 0 labelled".

**Cause.** The next leader settled the stop order before any plant had reported to it, and stored its empty evidence with the rollback.

**Fix.** A leader offers no evidence while it awaits a plant's counts, or has none although labels were committed. Once its 20 s are over, the lines of a plant that stays cut off still show as having judged nothing.

**Test.** `TestANewLeaderHasNoEvidenceForARollbackUntilItHasHeardThePlants` failed first.

**Cost.** Such a rollback's report has no evidence.
