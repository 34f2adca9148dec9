# A node judged with a withdrawn version while its mate served a good one

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** With the default waves a node in shadow has no slot for its fallback. In a tester's quick trial it gave 198 marked verdicts of the
withdrawn version in the 12 s of its load, while its mate could have judged them all.

**Cause.** A two-slot node asked to leave service only once its fallback had failed.

**Fix.** It asks for an ordinary turn while it loads, and counts as out until it serves again. It gets the turn if a mate that stays serves a version
which is not withdrawn, and no one-slot mate has yet to fall back. Mates now say which version they serve, since one that has not heard of the
rollback looks sound otherwise.

**Test.** The scenario "nodes step aside from a withdrawn version, within the cap" of `TestLines` failed first. The tester's script passes, with no
late verdict.

**Cost.** A line has fewer nodes during that load, within `max_unavailable_per_line`. Nodes beyond the cap still give marked verdicts. If the mate
dies then, the line stops until the load ends.

**Also considered.** Answering 503 part by part while a mate is free would have ignored the cap.
