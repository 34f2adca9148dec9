# The size of a set told HQ of each labelled part

**Found by.** A model that tested access, and a model that checked a record of clients' requests against the promises.

**How it showed.** Eight rejects were labelled one by one, and the link gave each one's truth seconds later. No rollout was needed.

**Cause.** Only a trial's counts moved by ten. A set's size and its number of defects left the plant as they were. The last step of the counts could be one image too, and so could any change after the end.

**Fix.** The plant keeps exact figures for its own people, and one small type decides what leaves. Size and defects are rounded down to ten, and the defects move only with the size, or by twenty. Counts wait while under ten images are left, and stand until ten more have changed. A size of zero no longer means that there is no set, so HQ goes by the outcome.

**Test.** `TestNoSingleImageMovesWhatLeavesThePlant`.

**Cost.** HQ shows no counts for a set of under ten. The counts of a proven loss go at once, whatever the step.

**What was tried or weighed, and dropped.** Sending the exact figures at every tenth image: the two agents, or one across a restart, step at different images, and their difference is again a label. Rounding the defects alone: its step tells that the label of that moment was a defect. Rounding up: the first label would show.

## Second look

A model that read the fix noted that two figures still left exactly: how many images were left, at its first step, and how many were unreadable, at every step.
Neither tells a label, but each moved with one image. Both now leave as whole tens. What is left is never under ten until it is none. The unreadable ones
are rounded down, or up if they are enough for a doubt: HQ words the doubt from that figure, and would otherwise blame the candidate.
`TestImagesThatAreLeftOrUnreadableLeaveThePlantInBatches` failed before the change. HQ's figures no longer add up to the set's size; the plant's own still do.
