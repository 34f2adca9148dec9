# An acceptance at an agent with a slow clock was undone

**Found by.** A model that tested the fixes on real processes.

**How it showed.** It exited 0, and the alarm was back once the other agent returned.

**Cause.** An acceptance was dated after the log's entries, but the nodes pass the last one's time on without its entry.

**Fix.** It is dated after that time too.

**Test.** `TestAnAcceptanceOnASlowClockFollowsOneThatTheAgentKnowsOnlyFromTheNodes` failed before. The tester's scripts and their controls pass.

**Cost.** None known.
