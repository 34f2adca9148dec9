# Restarting a node while its mate scored references stopped the line

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A one-slot node left service again and again to score, each time on the word of a mate that had been told to stop. After a minute
the mate ended all the same.

**Cause.** A node that waited to stop dropped its mark when it gave way, and so looked like one that stays. Five places decided whether a mate stays,
each in its own way.

**Fix.** `Mate.Stays` decides it for turns, hazards and scoring. A node that has been told to stop says so until it ends, and is cover only for others
that were told so. Its mates give way to it, or an earlier one's mark would block it for ever. From half-time the cap no longer binds it, as the
manual said.

**Test.** The scenario "no swap relies on a node that is told to stop" of `TestLines` failed first. The tester's two scripts pass, and the nodes ended
after 9 and 13 s.

**Cost.** A one-slot node whose only mate is stopping cannot fall back until that mate has restarted.
