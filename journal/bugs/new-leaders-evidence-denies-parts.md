# The report on a rollback said that the version had judged no part

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A version was rolled back while HQ had no majority. The report said that it had passed about 900 parts, and that the gate had "0 parts judged, 0 labelled".

**Cause.** The next leader settled the stop order before any plant had reported to it, and stored its empty evidence with the rollback.

**Fix.** A leader offers no evidence while it awaits a plant's counts, or has none although labels were committed. After its 20 s, the evidence says of a silent plant and its lines that their counts
have not reached the leader. Only the words change, and no decision. The evidence's totals leave that plant out.

**Test.** `TestANewLeaderHasNoEvidenceForARollbackUntilItHasHeardThePlants` failed first, and so did
`TestANewLeadersEvidenceDeniesNoPartsOfAPlantThatStaysCutOff`.

**Cost.** Such a rollback's report has no evidence.
