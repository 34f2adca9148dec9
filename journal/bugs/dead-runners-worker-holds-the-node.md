# A runner that died between parts held its node for a minute

**Found by.** A tester of the fix for [extra replies](extra-reply-shifts-verdicts.md), a model that had written none of the code. That fix caused it.

**How it showed.** A runner had forked a worker with a session of its own, which kept the socket. The runner crashed after a reply, with the next part's length
unread. The node gave no verdict for 64 s, and under release 2 for 0.2 s (the tester's trial).

**Cause.** The node sends a part once the kernel says that its length has been read. When a runner ends, the node only shuts the socket down, so that a last reply is
not lost. The length then stays queued for as long as the worker lives. The watch takes a process that it cannot see for a busy one, and so waited its whole minute.

**Fix.** The wait already looked at the socket for an extra reply, and now also ends if it finds the end of the stream. Looking at whether the process has ended
would have missed a runner that shuts its own end down and lingers. The same wait in a warm-up, which has no watch, ends too.

**Also, from reading.** The wait blocked a thread for as long as the runner was busy with something else: one for each loaded model, since a model has one part at a time.
Now only its first 1.3 ms do, and the longer pauses are Go's own. That has no test, and I measured no difference. Two waits remain that release 2 lacked. A runner that
polls its socket pays its interval twice for a part, and one that reads only whole frames takes 2 s longer to load.

**Test.** `TestNoPartWaitsForASocketThatIsShutDown`, which hung before the fix.

**Cost.** None.
