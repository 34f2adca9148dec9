# A revoked agent logged nothing about it

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** An agent that started with a revoked key logged only that it had started.

**Cause.** It logged only when HQ stopped answering, in the words of any cut, and not at all if HQ was already silent when it last stopped.

**Fix.** It logs each change of cause, also after such a start, and names a refused certificate. That still takes one exchange's timeout.

**Test.** `TestAnAgentTellsARefusedKeyFromASilentHQ`.
