# A correction does not reach a reference that is older than the retention (open)

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A good part was labelled defective and collected. After the retention, its correction exited 0 as fitting no part so far, and the reference stayed defective.

**Cause.** The library hears of labels only as findings of a part in the ledger's index, and that entry has expired.

**Not attempted.** A finding sums up all of a part's labels, and the catalog keeps their number with it. The earlier labels have expired too, so the library would need
rules of its own for single labels, which give both agents one result in any order and at every replay. That is a new mechanism, with no time left to test it. `plant references remove` takes the reference out.

**Test.** `TestACorrectionReachesAReferenceThatIsOlderThanTheRetention` is expected to fail. Within the retention, its correction arrives.
