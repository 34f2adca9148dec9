# A challenge's parts stayed in HQ's counts

**Found by.** A tester of frames and the lines' watch, a model that had written none of the code.

**How it showed.** On processes, 70 of a wave's 620 parts were named in challenges. HQ dropped their labels and kept the parts, so it took them for unlabelled rejects. Recall showed as 99.3%, and was 98.7%.

**Cause.** Only a new part was news for a batch, so a bucket that lost one was not told again. And HQ keeps the fuller of two tallies, which was the stale one.

**Fix.** A dropped part is news. A tally counts them, and they make it fuller.

**Tried and dropped.** Counting them as labels, on paper. Nine of them would let one real label out alone.

**Test.** `TestPartsThatAreTakenOutAgainLeaveWhatHQHas`. It was seen to fail before the fix.
