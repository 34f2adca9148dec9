# A line's last serving node loaded a version that could kill it

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** With its mate dead, a node tried a candidate and died. And a rollback made both nodes of a line load the version that the line had
given up for killing one. That line never came back.

**Cause.** A load beside the serving version asked for no mate, and a fall-back asked for no turn.

**Fix.** Forward, a first load needs a mate that stays, unless the line has no other node. Backward, a serving node loads no version that has killed a
node of its line: it first stops, if the line can spare it. That left `rollback --to` with a version which kills and has never been tried, so two-slot
nodes try such a fallback one at a time. That needs no mate, and stops binding when the five minutes have no room for a second load. Mates behind
firewalls could no longer have taken any version, so a node also takes an agent's fresh word that a later mate waits for it.

**Test.** Three scenarios of `TestLines` failed first: "a line's last node tries no new version", and the two on a fallback that kills. Three more
hold that no rollback or rollout is held up. The tester's two scripts pass.

**Cost.** A line with one running node takes no new version, and is shown as refused. A rollback to a version that the line has never loaded takes two
loads on two-slot nodes.

**A tester of the fix,** also a model, showed that a mate which went away while it tried the fallback left the other refused for good. One lost mate
now holds a rollback for 20 s, and one that was told to stop not at all; two lost mates still refuse it. So a fallback that kills machines which then
stay down can take both nodes of a line of two. The tester's script passes. The simulation's seed 2367 also found a node refused for ever on a line
that can spare none, because one power cut had revived an old, mended failure. Mended strikes now count only after a further failure, and such a node
may try a deadly fallback while a mate stays on a good version.
