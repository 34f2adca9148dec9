# A line served while its references were in doubt

**Found by.** A model that tested the plants' data and the gate, and a model that checked a record of clients' requests against the promises.

**How it showed.** A version that missed 20 of 100 master defects gave verdicts on every two-slot line that skipped the shadow.

**Cause.** The agent held only lines with no two-slot node, and took any change of wave for a person's word.

**Fix.** A doubt holds every line until its plan says that it is cleared. The leader commits that, with a new epoch and an entry in the history, for a doubt that it knows of: when the line's own labels end it, or when the wave in which or after which the line serves is waived.

**Test.** `TestADoubtHoldsEveryLineUntilThePlanClearsIt`, `cleared_doubts.txtar`.

**Cost.** A required line in doubt now blocks its wave until labels or a person clear it.

**What was tried or weighed, and dropped.** The plan had the waiver itself clear its lines. That needs a second path for labels and a third for a waived shadow wave, and would cover doubts that come up in later waves.

**Second look.** A model that tested this fix found that it had caused a new bug in a mixed fleet. An agent of release 2 does not read that a line is cleared, and holds one-slot nodes until the wave changes. The new HQ changed the wave only once they served, so after a waiver each waited for the other. While a fresh agent of the plant is of release 2, a node that a doubt holds in a waived wave now need only be heard from, as it was in that release. HQ knows such an agent by its unnumbered exchanges. `doubt_in_release_2.txtar` fails without the change, and the tester's script passes. The cost is that in such a plant the waived wave passes before those nodes have served.
