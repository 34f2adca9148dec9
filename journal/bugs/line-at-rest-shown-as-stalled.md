# A line at rest was shown as stalled after a swap

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The belt stopped while a one-slot node was out. Status then raised its critical alarm, although every part had had a verdict.

**Cause.** The parts that the node sent on counted as unjudged for five minutes, and its mate's verdicts for ten seconds.

**Fix.** Parts do not count while a node is out for its turn, and the count ends when it returns to service.

**Test.** `TestPartsThatWereSentOnInASwapAreNotReported`.

**Cost.** None found.
