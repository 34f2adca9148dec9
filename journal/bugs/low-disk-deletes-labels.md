# A low disk deleted acknowledged labels and a withdrawn version's passes

**Found by.** A model that read the manual and the journal, and another that then ran it on real processes.

**How it showed.** With just under 2 GiB free, labels two minutes old were gone from both agents, and `plant find` showed the part with no label and no gap. The first passes of a version went a minute after its rollback. Both agents hold the same data, so they fill together.

**Cause.** To keep room for a model, the ledger cut every log towards 256 MiB. The same mistake was in `dropRecords`: if the passes could not be written to their hold, it deleted them all the same.

**Fix.** Only ordinary records and the index are cut. Labels are refused with 503 once the disk has no room for the largest good model, or the log has 64 GiB, and status says so. The holds' limit of 32 GiB has gone. A segment stays until its passes are in their hold.

**Test.** `TestALowDiskRefusesLabelsAndDeletesNoneNorHeldPasses` and `TestPassesStayInTheLogWhileTheyCannotBeHeld`. Both failed before. Our first fix also refused copies of labels that the other agent had acknowledged, which by reading would have blocked the records behind them; `TestAnAgentThatRefusesNewLabelsStillCopiesAcknowledgedOnesAndCounts` holds that it does not.

**Cost.** Held passes can crowd ordinary records out. An agent whose disk has no room to move one segment of 8 MiB to a hold frees nothing until a person does. Candidates are refused only by the model store's own check for room.

**Tried or weighed.** We did not refuse labels from 2 GiB down: a small disk that takes them today would have stopped, and labels are what rolls a bad model back.
