# A model crossed the link twice

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** In one tester's run an agent was frozen for 4 s in mid-download, and 1.14 copies crossed the link. From reading, an agent that
could not read from the other for 3 s fetched all the rest from HQ, although the two heard each other. We have shown that on the rules, and not on
processes.

**Cause.** The first failure of the other agent as a source opened the way to HQ for good.

**Fix.** For a version that no line needs as a good one, an agent waits 30 s first. A good version does not wait, since a rollback may need it.

**Test.** `TestAShortStallAtTheOtherAgentSendsNoCandidateOverTheLinkAgain`.

**Cost.** A rollout waits 30 s longer if the one agent that has the model cannot give it out.

Agents that do not hear each other [were mended later](agents-that-are-apart-fetch-twice.md).
