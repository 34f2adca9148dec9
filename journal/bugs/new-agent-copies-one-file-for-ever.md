# A new agent copied one file for ever

**Found by.** A model that had written none of the code, by reading it and then on real processes.

**How it showed.** A sealed file was cut to a third, and mended from the other agent. That one was then replaced. It copied the file once a second, kept every copy, and never had more than 8,906 of 29,728 passes. Status said nothing.

**Cause.** A file that was written again or merged got right checksums, and kept a summary that named the lost blocks. The new agent believed it, turned the mended blocks away, met the holes, and began again. Its ids were gone too, so `find` met no damage to name.

**Fix.** A merge checks its inputs first, claims only the blocks that it can read, and reports the holes. That costs it one more pass over the files. Refusing to copy files with holes would have left `find` wrong.

**Test.** `TestANewAgentGetsEachRecordOnceOfAFileThatWasCutShortAndMended` and `TestAFileThatIsWrittenAgainClaimsOnlyTheBlocksThatAreLeft`.
