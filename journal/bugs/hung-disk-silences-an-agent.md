# An agent whose disk hung never reported again after a cut

**Found by.** A model, by reading. I (a model) ran it on processes, with `strace` holding up both agents' writes.

**How it showed.** The link was cut for 22 s. Twenty seconds after it was back, all of the plant's nodes were still `unknown`, so that no rollback could have been confirmed.

**Cause.** The loop that reports to HQ wrote down when HQ had fallen silent, and waited for that write.

**Fix.** The loop only sets a value, and another goroutine saves it.

**Test.** `TestACutIsSavedApartFromTheLoopThatReports`, written with the fix. In the same run on processes, the plant was `current` within 10 s of the link's return, and a rollback was confirmed in half a second, while the agents' disks still hung.

**Cost.** None.

**A lead beside it** said that `rollback --wait` names no disk while a plant's disks hang. With all of them hung it exits 3, and says of each line that a node cannot write to its disk, before this fix too. It said nothing of a disk only where
this bug had silenced the plant, or within the first 3 s. `plant rollback` said that no second machine had saved the order, and now points at the disks.
