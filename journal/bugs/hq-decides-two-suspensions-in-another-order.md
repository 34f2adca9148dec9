# HQ can decide two suspensions in the other order than a line obeyed them

**Found by.** A model that tested [the fix for a slow clock](a-slow-clock-undid-a-suspension.md), on real processes. It showed in one of five runs.

**How it showed.** Without a majority, one replica suspended v2, and the line went to v1. Another, which had not heard of that, suspended v1, and the line rightly stayed. With its majority back, HQ withdrew v1 and refused the rollback of v2, so v2 served again. The history says so.

**Cause.** The leader decides orders as it got them, and refuses the one that would leave a line nothing. So the outcome depends on which replica leads.

**Fix.** None yet, and none was tried. Going by the signed times would let a slow clock decide again.

**Test.** `TestHQDecidesTwoSuspensionsInTheOrderThatTheLineObeyedThem` is expected to fail. It first checks that the line stays on v1 if the first replica leads.
