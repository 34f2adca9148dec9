# A correction missed its reference once the part had had 16 labels

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A lab sent a file with a correction 16 times, and then corrected the part from good to defective. The label stood, and the reference stayed good.

**Cause.** The states of a reference are ordered by the number of its part's labels, and the index keeps only 16 of those. Later states tied, and their bytes decided.

**Fix.** A part counts the labels that it has dropped, and its finding adds them.

**Test.** `TestAFindingCountsMoreLabelsThanItsPartKeeps`, which failed first. The tester's script passes.

**Cost.** A part with over 16 labels has a flag and one more number in the index, which never leaves its agent. Older entries lack both and read as before. A reference that is already wrong changes with its part's next label.
