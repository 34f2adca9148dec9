# A hung second opinion took all request memory

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** With frames of 15 MB, second opinions queued behind a hung version until the healthy one had no room for a part.

**Cause.** They were bounded by number only.

**Fix.** They hold a third of the requests' memory at most.

**Test.** `TestSecondOpinionsThatHangLeaveMemoryForVerdicts`.

**Cost.** With such frames a sixth waiting second opinion is skipped.
