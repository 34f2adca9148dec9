# A node with a stalled disk dropped records after 256 KiB

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** A test of a burst of records had failed now and then, and had been paced.

**Cause.** Blocks left memory whether or not the disk had them.

**Fix.** Up to 8 MiB of blocks stay until the disk or every agent has them. They are shipped 256 KiB at a time.

**Test.** `TestRecordNeedsNoDiskAndBoundedMemory` fails with the fix taken out. The paced test is as it was.

**Cost.** That much memory while the disk stalls. Beyond it, traces name the gap as before.

**What stays breaks no promise.** A node that must keep judging, with no disk and no agent, fills any memory in the end. 8 MiB are some hours at 40 parts a second. The blocks' numbers then have a hole, so traces name a `lost` gap and exit 3.
