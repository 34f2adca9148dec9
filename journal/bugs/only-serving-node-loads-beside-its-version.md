# A line's only serving node loaded a version that killed it, while its mate was out

**Found by.** A model that tested the core on real processes.

**How it showed.** A one-slot node left service, loaded v2 and stayed out to score references. Its two-slot mate took v2 for proven, loaded it with
no turn, and died. The line had no verdict for 9 s.

**Cause.** A load on any node proved a version for all. But one that fits alone may not fit beside another.

**Fix.** A two-slot node whose mates all have one slot treats its own first load as the line's first: it needs a mate that stays, and none may leave meanwhile.

**Test.** `TestTheOnlyServingNodeLoadsNothingNewWhileItsMateIsOut`, which failed before.

**Cost.** Such a node waits for its mate's swap, and is refused while it has no running mate. A mate that is out to score finishes first.
A line with several two-slot nodes was [mended later](two-slot-nodes-load-at-once.md).

**The fix bred a bug,** which another model found. A two-slot node that could not call its earlier one-slot mate was refused for good, since only later mates
counted on an agent's word. A one-slot mate never relies on such a word itself, so it now counts too, once the line has loaded the version.
`TestANodeFollowsAOneSlotMateThatItCannotCall` failed before.

**And a second,** from the same tester. The two-slot node kept its mark while it waited, so its mate saw no free node, broke off its scoring every 6 s, reloaded
the old version and left again. The waiting node now drops its mark while a mate is out. `TestTheOnlyServingNodeLoadsNothingNewWhileItsMateIsOut` asserts
that too, and failed on it before.

**Tried.** Asking for a turn only while the mate was out still left a gap of 5 s in the tester's script. We take it that the mate left again during the load.
