# A new HQ made agents of release 2 ignore their references

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** HQ was upgraded, and a plant was not. A version that another line had as its only one rolled out to a line whose references proved it worse, and served there.
In a second case one line of such a plant went back while its neighbour went forward, and the agent withdrew the version after the promotion.

**Cause.** `SentBack` had come to mean only that the gate cancels instead of withdrawing, and `Back` that a line goes back. An agent of release 2 knows only the first,
and takes it for the second, on all of the rollout's lines.

**Fix.** `rollout start` refuses such a rollout where it would mislead an old agent: on a line that goes forward, and has references or a neighbour that goes back.
A plain way back still starts, and so does any file with `max_recall_drop: off`.

**Test.** `TestNoRolloutStartsThatAnAgentOfRelease2WouldTakeForAWayBack`, which failed first.

**Cost.** Those rollouts wait for the agents' upgrade.

**Second look.** The refusal missed a plant that the leader had not heard, and a rollout that some line came to rely on after its start. HQ now asks the same at each exchange, and does not let such a plant start
the candidate. The rollout names the upgrade. No rollback or cancel asks for that word. `TestReferencesHoldALineOfRelease2InARolloutThatALineComesToRelyOn` fails without it, in HQ's rules; no real agent of release 2 was run.
A new leader's first answer came before it knew the plant, and let the line through. That answer now starts no such rollout (`TestANewLeadersFirstAnswerLetsNoPlantOfRelease2StartWhatItMustNot`, which failed first).

**Tried and dropped.** Sending `SentBack` only to the lines that go back, with a new field for the rest, on paper. An old agent would then withdraw the version
on a forward line's proof, from under the lines that rely on it.
