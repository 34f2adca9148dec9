# A line that had gone back took the newer version again against its references

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** A line was sent back from v2 to v1. A later rollout of v2 served there, although the references proved it worse.

**Cause.** Any version on the line's list counted as older, so this too counted as going back.

**Fix.** The list's order counts only if its first version was compared with the rest. After a way back, by a rollout or by `--to`, the versions' own
order decides.

**Test.** `TestALineThatWentBackGoesForwardAgain`, which failed first for both ways.
