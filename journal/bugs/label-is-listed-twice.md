# `plant find` listed one label twice

**Found by.** A tester, a model, saw it once. It then repeated on real processes.

**How it showed.** An agent was cut off just before a part was judged. It stored the part's label, found no second disk and answered 503, and the lab sent the label to the other agent. `plant find` listed two labels, 5 s apart, also after the cut. The gate counted one.

**Cause.** Only the second agent had the record, so only its copy has the verdict's time. Such copies passed for one only if they had come in the same millisecond.

**Fix.** A list leaves out a label without that time if one with the same words came within ten minutes of it, for a part that had been judged by then. No label with a time is ever left out, and corrections that came at different times are still two.

**Test.** `TestALabelThatBothAgentsTookIsListedOnceAlthoughOneLackedItsPart`. On real processes the list had two labels before and has one now, during the cut and after it.

**Cost.** The list has the time of the sending that found its part, which may be the later one. Sendings that are further apart are each listed.

**Open.** A tester of the fix, a model, saw two labels again where the node's clock was fast. The copy without a time then seems to have come before its part was judged, which is also what the label of an earlier part with that id looks like.
To drop that condition would hide such a label, and fails the case of a later part in the test above. A line too many is the lesser harm. `TestALabelThatBothAgentsTookIsListedOnceAlthoughItsNodesClockIsFast` is expected to fail.
