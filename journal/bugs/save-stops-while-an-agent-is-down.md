# `--save` stopped at a lost image while one agent was down

**Found by** a tester, a model. With one agent down and one of six images damaged on the other, every repeat saved one image and exited 3.

**Cause.** The agent passes on its peer's dial error as a 5xx, and the command went on only past a 404.

**Fix.** The command goes on past any image while an agent still answers, and names all that it could not save. A 404 from the agent would have kept the command from
asking the other one when only the agents' link is cut.

**Test.** `TestSavingReferencesGoesOnPastAnImageThatOnlyADeadAgentHas`. **Cost.** One status call for each such image.
