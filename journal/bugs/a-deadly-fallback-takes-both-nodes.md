# A fallback that killed its machine took both nodes of a line

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** The manual listed it as a limit, and a test asserted it. The last node loaded a version 20 s after its peer had gone silent in that load.

**Cause.** One lost peer was always put down to the power, so that it would block no rollback.

**Fix.** That holds only while another peer serves. The last node stays, marks its verdicts and shows as refused, until the peer is back or `plant allow-stop`.

**Test.** `TestALinesLastNodeTriesAFallbackThatMayHaveKilledItsMateOnlyWithPermission` replaces that test. The old scenario of `TestLines` now has three nodes, and a new one has two.

**Cost.** On a line of two, a peer that loses power in that load holds up the rollback.
