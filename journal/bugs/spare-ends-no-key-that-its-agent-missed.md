# A spare left the old key standing if its agent had not seen that

**Found by** a model that read the manual, the journal and the history of the tests. It had no script.

**Cause.** An agent looked once a second at the calls in progress, and had no other source. So it missed a node that died soon after its first call, or before the agent was set up. The other half of the find, agents that cannot share their lists, needs release 3, which no longer runs beside this one.

**Fix.** An agent remembers every caller, and HQ answers its report of keys with those that HQ knows. `TestASpareEndsAKeyThatOnlyHQKnew`. `TestAnAgentThatMissedASecondSpareDoesNotEndIt` no longer waits for the agents' files.

**Cost.** The keys in HQ's answer. This was read from the fix, and not measured.
