# A PyTorch model that was exported without `eval()` gave random verdicts

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** The same defective frame was passed 18 to 29 times of 100.

**Cause.** The example runner ran whatever had been exported.

**Fix.** It refuses a graph with an operator in training mode, but only for a candidate, so that no serving version fails after an upgrade. The node
says so in the runner's environment, since runners were written against the exact first message. Operators that are the same in both modes are spared.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`, written with the fix. Its load as a good version is the old behaviour.

**Cost.** The runner must be copied to the nodes again. A version that is never a candidate is not checked.
