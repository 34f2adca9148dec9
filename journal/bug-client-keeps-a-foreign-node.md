# The Go client took another line's node for its own, for good

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** After a power cut, an address that had passed to another line answered first. That node judged 20 of 20 parts, and 160 of 160 after
the line's own was back.

**Cause.** In a tie the client kept the line that it had.

**Fix.** Any tie gives `ErrNoVerdict`, unless over half of the addresses have settled the line. That deletes the special case of the first survey. The
example names its line.

**Test.** `TestAStrangerThatWasUpFirstLosesTheLineWhenItsOwnNodeAnswers`, which failed first.

**Cost.** A station without `Options.Line` stops in a tie. Until its own node answers it still cannot tell: requiring the option would end that, and
break every station that lacks it.
