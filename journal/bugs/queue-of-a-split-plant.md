# The queue of a split plant had one side's parts

**Found by.** A tester, a model, on real processes.

**How it showed.** With the LAN split between two lines, each with an agent, `plant queue --line l02` was empty with exit 0 while 40 parts waited. The pages said that no part waits.

**Cause.** Each agent lists what it has, and neither said that it might lack something.

**Fix.** While its pulls from the other agent fail or are unfinished, an agent asks the nodes of the lines in question for their records. If one does not answer within a second, the queue is `partial`, and the pages say so.
The command then asks every agent and takes their parts in turn. If one gives no queue it prints what it has, and exits 3.

**Test.** `TestTheQueueOfASplitPlantHasTheLinesOfBothSides` was expected to fail; its pretended agents now say `partial`, as real ones do. `TestAQueueIsPartialWhileTheOtherAgentAndANodeOfItsLinesAreUnheard` has the agent's half, and `TestAPartialQueueIsCompletedOrSaysSo` the command's.
On real processes the split plant's queue had 51 and 0 parts of the two lines before, and has 51 and 39 now. One dead agent gives exit 0, and with a dead node of the line exit 3.

**Cost.** In a split the command takes 2 s and each page 1 s. A mixed queue may list a part that was labelled on the other side. An agent of release 2 marks nothing, so a queue that is asked of it is as before.

**Tried.** At first the command preferred a queue that was not partial. A cut-off agent of release 2 would so have replaced a sound one's queue with its old one.

**Not a bug.** A tester reported that an agent whose fellow and nodes are all off answers 503 for the queue. It cannot tell that from being cut off, and a sender that knows nothing of `partial` must go on to the other agent, so that stays. Its pages list what it has, as partial.

**Open.** A tester of the fix, a model, still got one side with exit 0 on real processes: for the 3 s until a pull times out, and throughout from an agent of release 2. To mix both agents' queues always would mend that, but an agent that lags would then
bring back parts that have their label. It was not built. `TestTheQueueHasBothSidesAlthoughItsAgentDoesNotKnowOfTheSplit` is expected to fail.

**Two cameras.** Where the split parted a line's two cameras, the same tester saw each part twice, since each agent dates a part by its own view. The mix now takes an id's entries within ten minutes for one part.
`TestAMixedQueueListsAPartOnceAlthoughTheSplitPartsItsCameras` failed first.
