# An idle line put all its one-slot nodes on a version, and then dropped it on all at once

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A wave reached a line at rest. Its first part crashed all three nodes, or its first ten broken pictures made all three give the
version up. The line stood for a load.

**Cause.** A load counted as proof, so no node kept the old version.

**Fix.** The last one-slot node keeps the old version until a mate has judged with the new, and says `waiting_for_part`. A station that always asks
that node first would have held it for ever, so it goes ahead after ten parts of its own if the mate has had none.

**Test.** The scenario "an idle line keeps a node on the old version" of `TestLines` failed first. The tester's two scripts pass.

**Cost.** An idle line lags by a node, and holds a wave that requires it until parts come. With a station that asks only one node, a version that
crashes on parts can still stop the line for a load.

**A tester of the fix,** also a model, showed that going ahead after ten parts cost every line with such a station its service. Turning a part away
would lose that part, so the node now sends the untried mate a copy of one that it has judged, and the exemption is gone. The copy leaves no record.
`TestALineWhoseStationAsksOneNodeFirstTriesAVersionOnTheOther` holds that, and the tester's script passes with no part lost. What is said above of
that station no longer holds.

**Third look.** A model that tested that change found that it had caused a new bug. On a line of two one-slot nodes, a version failed to load on the
standby alone. The busy node stayed on the old one for the 40 s that it was watched, and said that it waited for a mate. The standby has never had a
part, so it is untried on the old version too, and `awaitsFirstPart` now waits with no limit. Copies go only to mates that serve the new version, so
it gets none. Copies now go to every mate that has judged no part with the version that it serves, whichever that is, which takes one condition
out of `takeCensus`. `TestAStandbyThatCannotLoadAVersionDoesNotKeepItsMateFromIt` showed the bug, and now passes. On an idle line the node still waits for a part.
