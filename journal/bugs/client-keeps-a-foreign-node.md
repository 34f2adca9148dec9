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

**Second look.** A tester of this fix, a model, showed its price. With two addresses and no `Options.Line`, one node is dead at the start, and its
address later passes to another line. 279 of 400 parts then had no verdict, and none under release 2. This is not mended. The client sees the same in
both cases: one line's node answers, and later another's. Neither node knows which line the station is at, and the time between the answers says
nothing. The fix stays, because the old bug was worse: another line's model judged parts for good and in silence, and now each part gets an error that
names the remedy. `TestAStationThatNamesNoLineGetsItsOwnLinesVerdicts` plays both orders, and is expected to fail.

**Why no rule in the client mends it.** Swap the two lines' names, and each history becomes the other. So a rule that keeps the first node in one keeps the stranger in the
other, and a rule that takes no verdict from a lone stranger takes none from a line of two with a dead node. Both rules for a tie have now been run: release 2's and this one.
A new fact could break the tie, though not help while the stranger is alone: a node could say where it last heard its mates, and only the own line would account for both
addresses. That needs a new field in what nodes tell stations, and fails where stations use host names or another network. I did not write it.
