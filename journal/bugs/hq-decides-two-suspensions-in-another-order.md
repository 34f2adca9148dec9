# HQ can decide two suspensions in the other order than a line obeyed them

**Found by.** A model that tested [the fix for a slow clock](a-slow-clock-undid-a-suspension.md), on real processes. It showed in one of five runs.

**How it showed.** Without a majority, one replica suspended v2, and the line went to v1. Another, which had not heard of that, suspended v1, and the line rightly stayed. With its majority back, HQ withdrew v1 and refused the rollback of v2, so v2 served again. The history says so.

**Cause.** The leader decides orders as it got them, and refuses the one that would leave a line nothing. So the outcome depends on which replica leads.

**Fix.** An agent's poll tells each replica the suspensions that its plant holds, as they arrived, and the replica ranks its own by that. It follows each order at once, so the second replica knows of the first order as soon as the plant has the second. Mostly it knows before, and issues none. The leader decides by that rank, and also ahead of a rollback that a command brings. Going by the signed times would let a slow clock decide again.

**Test.** `TestHQDecidesTwoSuspensionsInTheOrderThatTheLineObeyedThem` and, on real processes, `TestHQWithdrawsTheVersionThatALineLeftFirst` failed before.

**Cost.** A field in the poll, which release 4 ignores. Plants that got the two orders in opposite sequences have left different versions, so no decision suits both. A plant that never got the second order cannot rank them either. A refused order is lifted in the open, as [the manual](../../docs/bad-model.md#without-a-majority) says.

**A flaky test.** `TestHQWithdrawsTheVersionThatALineLeftFirst` wanted the second suspension to be issued, and once got a refusal. By the code, the plant had told that replica of the first before the command came. The test then allowed both.

**The check of that change,** by a model that had not written it. The cause is true: on real processes the replica suspends v1 while the plant is cut off, and refuses the same command once the plant has called. But the change was weaker, since a run could pass with one order. The test now cuts the plant off until the second order is issued, and then waits for the refusal. It passed five of five runs under the race detector, and fails if replicas ignore the orders that plants report.
