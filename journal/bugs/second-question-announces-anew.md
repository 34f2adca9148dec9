# The agent's second question announces a corrected product anew

**Found by.** A model that tried an earlier fix, and had written none of it.

**How it showed.** Beside a frozen node, 29 parts had no verdict. It is a regression of b0d413f4.

**Cause.** `askToPrepare` asks again with the call that also announces.

**Fix.** None was finished.

**Test.** None.

**Cost.** None.
