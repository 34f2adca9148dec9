# A correction did not reach a reference that was older than the retention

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
To give the reference the corrected truth has the same faults, and would put wrong truths into use.

**Fix.** A reference keeps its part's entries, unless that is one plain label. The agent that takes a correction or a second look with no record asks the library, binds the label to the reference's verdict,
and weighs it against those entries by the usual rules. So a late repeat is known by its key. A bare id is not bound while a node is silent or the line reuses ids. A replay or a copy never asks, so a new disk changes nothing;
instead the library saves the change before the sender is answered.

Letting a catch expire with its record would have been less code, but a week's retention would then end all earlier versions' catches, which alone can show a small loss.

**Test.** `TestACorrectionReachesAReferenceThatIsOlderThanTheRetention` has the first two triggers too.
