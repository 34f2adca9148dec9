# Another line's parts made a line at rest look stalled

**Found by.** A model that tested the clients and connectors.

**How it showed.** A station's address had passed to a node of a resting line. Status began with "Parts get no verdicts" for that line, though no part was lost.

**Cause.** The port reported the refusal of a foreign part like any other.

**Fix.** It does not report those.

**Test.** `TestAnotherLinesPartIsNotOneThatTheNodeLeftUnjudged`.

**Cost.** The node's count of refusals leaves them out too.
