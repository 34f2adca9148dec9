# An agent on an empty disk waited for a version that its plant lacked

**Found by.** A tester of the core, a model that had written none of the code, as a lead. We have shown it on the rules, and not on processes.

**Cause.** An agent fetches one model at a time, the newest good one first. In a cut-off plant that may never come, so it never copied the version
that its nodes ran, and a spare could get none.

**Fix.** When a good version has no source, the agent first copies those that its nodes have. That never uses the link, so it holds up no rollback for
longer than a copy within the plant.

**Test.** `TestAnAgentThatCannotGetTheNewestVersionCopiesTheOneThatItsNodesHave` failed first.

**Cost.** None found.
