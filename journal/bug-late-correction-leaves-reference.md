# A correction did not reach a reference that was older than the retention (partly open)

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A good part was labelled defective and collected. After the retention, its correction exited 0 as fitting no part so far, and the reference stayed defective, in every later set.

**Cause.** The library heard of labels only as findings of a part in the ledger's index, and that entry had expired.

**Fix.** It also hears of a label that fits no part. A correction or second look marks a reference as disputed if it disagrees with it, and the part is older than the retention.
That gives one result in any order and at every replay. It leaves the count of labels alone, so a true finding still overrules it: from an agent whose index has the part, or once a record has come.

**Test.** `TestACorrectionReachesAReferenceThatIsOlderThanTheRetention` has the ledger's half, and was expected to fail. `TestALabelAfterTheRetentionDisputesAReferenceThatSaysOtherwise` has the library's. The tester's script passes, with and without `judged`.

**Cost.** A sound reference goes out of use if a lab sends an outdated correction again after the retention, or one without `judged` for a new part with that id whose record has yet to come. A set fills up again by itself.

**Open.** The reference does not get the corrected truth. `TestACorrectionAfterTheRetentionGivesItsReferenceTheRightTruth` is expected to fail. This was weighed, and not built: the correction would have to outrank the reference's count of labels, which has no known bound.
Its time of arrival would do, but on a node whose clock is days slow, a correction that is merely ahead of its record would then outrank every later label and second look. Without `judged` it may also be another part's, and would put a wrong truth into use.
