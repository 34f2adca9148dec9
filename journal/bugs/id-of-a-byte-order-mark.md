# A node judged a part whose id no label could name

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** The id was only U+FEFF, which records and labels trim away.

**Cause.** The port's check for an empty id did not trim it.

**Fix.** It does.

**Test.** A row of `TestBadRequestsAreRefusedWithTheirCause`, which failed first.

**Cost.** None.
