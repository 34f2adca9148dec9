# A hundred rollbacks at once stop lines

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line that lists 100 other names gave no verdict for 6 and 8 s. A larger lab left about 12,400 parts unjudged. Thirty at once, or a hundred in turn, pass.

**Cause.** By the code and one stack dump, `Fence.Suspended` takes time in the square of the stop orders, for every name.

**Fix.** None. It was found too late for a fix and its tester.

**Test.** None.

**Cost.** None.
