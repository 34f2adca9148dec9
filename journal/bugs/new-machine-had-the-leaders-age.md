# A node that never existed was heard twelve minutes ago

**Found by.** A model that followed the manual as a new user.

**Cause.** The age of a machine that the leader has not heard was the leader's own, and status showed it as the age of a report.

**Fix.** What has never enrolled has no age, and status says `never`. For any other machine that it has not heard, the leader counts from the enrolment at the earliest, and the node's row says `unheard`.

**Test.** `TestAMachineHasNoAgeFromBeforeItEnrolled`.

**What remains.** An agent does not know when a node enrolled. Until it hears one, `plant status` says that it has not heard it since the agent's own start.
