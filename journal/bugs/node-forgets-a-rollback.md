# A node forgot a rollback when its agents fell silent

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A node that had to load its fallback lost its agents just after a rollback. Five seconds later it dropped the load and served the
withdrawn version unmarked. On a round trip of 2.5 s a long load never ended at all. Two other testers met the same thing with refused and held nodes,
which also took the version up again after a power cut.

**Cause.** The agent kept the plan from such a node, and sent a notice that lived for 5 s, in memory.

**Fix.** The agent always sends the plan. The node already knew how to save a plan that it cannot obey yet. Notices go only to nodes of release 1, and
one of a withdrawal from an older agent never lapses. While there we found that a waiting plan was replaced whole by the next, so a restored HQ's plan
could wipe its withdrawal. What waits is now a whole memory, which only adds withdrawals.

**Test.** The scenario "a node that has heard of a rollback needs no agent to finish it" of `TestLines` failed first, as did
`TestAnOlderAgentsNoticeOfAWithdrawalNeverLapses` and `TestAWithdrawalThatWaitsOutlivesAPlanThatForgetsIt`. The testers' five scripts pass. The mutant that brings the
agent's notice back survived that scenario, since such a notice no longer lapses, so another restarts a held line without its agents.

**Cost.** None found. Under agents of the first two releases a restart still loses a notice, since it is unsigned and cannot be saved as a plan.
