# A correction does not reach a reference that is older than the retention (open)

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A good part was labelled defective and collected. After the retention, its correction exited 0 as fitting no part so far, and the reference stayed defective.

**Cause.** The library hears of labels only as findings of a part in the ledger's index, and that entry has expired.

**Tried, and undone.** The ledger told the library of each label that fitted no part. A correction or second look then marked a reference as disputed if it disagreed, and the part was older than the retention.
The finder's script passed. A tester of the fix, a model, then took sound references out of use for good, on real processes:

| Trigger | Why |
|---|---|
| A late repeat of a keyed correction that a later one had replaced | The key had expired with the record |
| A second look without `judged` for a new part with a reused id, ahead of its record | It passed for the old part's |
| An agent on a new disk, after a wrong correction had been undone. With a node's clock eight days slow, nothing need have expired | It copies labels before their records, and each then counted alone |

Once the retention was raised, the old bug came back too. Requiring `judged` would mend only the second row. A label that fits no part cannot tell an expired record from one that is still to come, nor whether a later label has replaced it.
To give the reference the corrected truth has the same faults, and would put wrong truths into use. A fix needs a reference to keep its part's labels, which is a new format.
`plant references remove` takes the reference out.

**Test.** `TestACorrectionReachesAReferenceThatIsOlderThanTheRetention` is expected to fail. Within the retention, its correction arrives.
