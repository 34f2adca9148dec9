# A spare whose agent was revoked judged on, unmarked

**Found by** a model that tested the operator's tools, on real processes. It heard of no rollback either.

**Cause.** Agents refused it for its sponsor, but answered from its own key when it asked whether it was revoked.

**Fix.** One test serves both. The spare takes a yes to be about its provisional certificate, so it stops marking if HQ had ratified it and certifies it later. `TestASpareFallsWithItsTokenOrItsAgentEvenIfItsOrderIsLost`.

**Cost.** Such a spare marks its verdicts meanwhile. This was read from the fix, and not measured.
