# A waived wave passed while its required nodes had never run the candidate

**Found by.** A model that tested the plants' data and the gate, a model that checked a record of clients' requests against the promises, and the chaos run.

**How it showed.** With a doubt on a line of one-slot nodes, `rollout advance` passed the wave with none of three required nodes on the candidate.

**Cause.** The line was let go only when the wave had ended, so HQ excused its nodes to avoid a deadlock.

**Fix.** The waiver now frees the line through the plan (see [the doubt](line-in-doubt-serves.md)), and the excuse is gone.

**Test.** `cleared_doubts.txtar`.
