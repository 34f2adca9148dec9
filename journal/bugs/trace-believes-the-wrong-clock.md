# A trace took the account of the agent whose clock was wrong

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** A node and one agent were two hours ahead. A trace of the true time exited 0 with 1 of 51 passes, although the other agent named the gap.

**Cause.** Rows counted by either agent's clock, and gaps only by both. A block that both agents sent was also read by the first one's clock alone, which lost rows at the edge of the range.

**Fix.** In a range of time, an agent vouches against none of the other's gaps if their clocks differ by over 2 s. It also sends the gaps that it dates outside the range, for a clock that has been set right since. A block is read once for each dating.

**Test.** `TestAGapCountsByEitherAgentsClock` failed on the code before. `TestRowsAndGapsCountByEitherAgentsClock` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the account. With clocks that differ, a trace of a range has both agents' gaps.

**Weighed.** The gaps outside the range are not enough. The agent with the wrong clock may have no gap, and still leave out rows that only it has.
