# A late copy of a correction undid the next correction

**Found by.** A model that tested the plants' data and the gate, and one that tested the pages, on real processes.

**How it showed.** A correction stalled on its way, was repeated at the other agent, and was corrected again. The old bytes then arrived and stood. Reloading the page after an upload did the same to a colleague's correction.

**Cause.** A correction was dated by its arrival, and only a repeat of the one that stood was known as such.

**Fix.** A batch may have a key, which its corrections keep as a hash. One with a known key has the time of its first copy, at whichever agent. The command makes a key for each run, and the page for each form.

**Test.** `TestALateCopyOfACorrectionUndoesNoLaterOne`, which failed before. The form's key is shown only by the tester's script.

**Cost.** A sender that gives no key is not protected. A part remembers its last 16 labels.

**Second look.** A model that tested this fix on real processes found three faults.

- All corrections of a batch had one hash, so of NOK, OK and NOK for one part, the third was taken for a copy of the first. The number now also counts the id's earlier corrections in the batch. `TestTheLastCorrectionOfABatchWithAKeyStands` failed before.
- A correction without a key that equalled the standing one got 200 and was not stored, as in release 2. At an agent that had been frozen while the other took an opposite one, it was lost. That shortcut is gone, so each such copy takes room, and `plant find` lists it. `TestACorrectionCountsAtAnAgentThatHasMissedTheOneBefore` failed before. Between agents that have not heard each other, their clocks still decide which correction is the later.
- The hash and the nodes' clocks went into the index without a new format, so release 2 started on it and read 20 of 20 parts wrongly. The catalogue now has format 5, which release 2 refuses. Dropping the old index, as earlier formats did, would have lost the counts of expired records, so format 4 opens as it is. `TestAnIndexOfFormat4OpensWholeAndItsFirstSaveKeepsRelease2Out` failed before.

**Third look.** A model that tested an upgrade on real processes had a new agent take NOK with a key while the other still ran release 2. That one was then upgraded, and took OK with another key, and then a late copy of the first. For 20 of 20 parts NOK stood there, and OK at the first agent, in two of two runs. The second look's changes did not cause it. The cause, from reading: release 2 indexes the copied correction without its key's number, and the new release opens that index as it is, so `Placed.follow` sees no repeat.

The number is missing from that agent's log too, so rebuilding its index would not help, and only the other agent has it. Two things kept it from getting across. The index took the copy with the number for one that it had, so the number is now part of a label's key. That also covers a copy that a node of release 2 has held. And the agent had read past that place in the other's log, so an agent that is sent a known correction with a later time now logs the original again. `TestALateCopyOfACorrectionThatRelease2IndexedUndoesNoLaterOne` failed with the first change alone. It does not run release 2, but gives one agent the correction without the number.

The late copy stands at that agent until its next pull, about a second, or for as long as the other is away. A key that was only ever sent to release 2 is lost. Reading all of the other's labels again after the upgrade was weighed, and not tried: release 2 keyed first labels without their time, so each would have been stored twice.

**Fourth look.** A model that tested that fix in a real upgrade found the late copy still listed as the latest word at one agent, although the right label stood. The list merged a label only with its first repeat, which was the copy without the number. It now merges all, and `TestALateCopyOfACorrectionIsNotListedAsTheLatest` failed before.

The same tester replaced the first agent's disk before the late copy came, and the copy then undid the later correction at both. Until a late copy came, the key's number was on one disk only.

An agent's place in the other's log now says whether it was reached with the numbers. If not, the agent reads the other's labels once more, takes only the corrections that have one, and counts as copying meanwhile. That replaces the third look's logging of the original, which is deleted. `TestACorrectionsKeyOutlivesTheOnlyUpgradedAgentThatHadIt` failed before, and the tester's script passes in a real upgrade. The cost is one pass over the other's labels after the upgrade, during which this agent's counts decide nothing.

**What no fix can show.** If the first agent loses its disk while the other still runs release 2, no disk has the number: release 2 drops a field that it does not know, at an agent and at a node. A late copy is then the same request, on the same stored bytes, as a new correction with a new key, which must stand. Refusing keys until both agents are upgraded would refuse every correction that the command or the page sends meanwhile. `TestACorrectionsKeyOutlivesAnAgentThatIsLostBeforeTheOthersUpgrade` is expected to fail.

**Fifth look.** Two finds of a model that tested the clients. A correction that came before its part's record, and again afterwards, was listed twice, since only the repeat has the verdict's time. `TestALabelThatIsRepeatedAfterItsRecordHasComeIsListedOnce` failed before. And a part keeps 16 labels, so after 16 later ones a late copy passed for a new correction. The index now has the time of each keyed correction's first copy under a key of its own, at the cost of one more entry. `TestALateCopyOfACorrectionUndoesNoneOfManyLaterOnes` failed before; that one was not run on processes.
