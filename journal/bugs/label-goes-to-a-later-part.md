# A label without `judged` went to a part made hours later, or missed its own

**Found by.** A model that tested the plants' data and the gate, and one that checked a record of requests against the promises, on real processes.

**How it showed.** Ten mistyped serial numbers stood against the true labels of the parts that got them three hours later. With one agent's clock 30 h slow, the other counted none of ten acknowledged defects.

**Cause.** The test that a part is not later than its label was off unless the line had reused an id, and then compared one agent's clock with the other's.

**Fix.** A label that has no part yet keeps what the line's nodes' clocks showed when it was taken, read by the boot clock. It fits an id's only part unless both the nodes' clocks and the agents' say that the part is later. If the clocks disagree, the agent reads them again first.

**Test.** `TestAMistypedLabelGoesToNoPartThatIsMadeHoursLater`, `TestALabelThatASlowAgentTakesFindsItsPartAtBoth` and `TestAnOldReadingOfANodesClockDatesNoLabel`. All failed before their fixes.

**Cost.** A mistyped label can still reach a later part at an agent whose own clock is slow by as much. A label from an earlier release has no reading, and goes by its agent's clock.

**Tried or weighed.** Overwriting `received` with the nodes' time needs no new field, but one fast node would then misdate labels in `plant find`, and one slow node would switch the test off. Our first fix passed our tests and failed the tester's script: an idle node ships nothing, so its reading was from before the clocks were set.

**Second look.** A model that read the changed tests found that two of them had been bent to hide a loss: a label of release 2 from an agent over ten minutes slow fitted no part any more, also when an index was rebuilt, and an opposite one then stood. A label without a reading of the nodes' clocks follows release 2's rule again: its arrival counts only on a line that reuses ids. Both tests are back as they were, and `TestALabelFromASlowAgentOfRelease2FindsItsPartAndStands` failed before. A mistyped label can so still reach a later part if release 2 took it, or an agent that had heard no node since its start.

That remainder has no fix in the stored label. One that is three hours older than its part is a mistyped id, or a right one from an agent that is three hours slow, and without a reading of the nodes' clocks both are the same bytes. Each rule has been tried: the first fix lost the right labels, and today's keeps the mistyped ones, which takes a typing error that hits a later id. Refusing such a label at an agent that has heard no node would give a lab 503 for as long as its plant's nodes are off. `TestAMistypedLabelWithoutTheNodesClocksGoesToNoLaterPart` stays expected to fail.
