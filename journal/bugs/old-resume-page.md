# An old Resume page undid a later pause

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** A colleague resumed, and paused again for a new reason. The page that had been left open then resumed the rollout.

**Cause.** The form was tied only to the run of the rollout.

**Fix.** It carries the number of the last change that its page had seen, and the leader refuses it if the history has a later pause, or a later
reason for the pause. The check is in the decision, so no pause can slip in between. The epoch would not do, since any change to a plan raises it.

**Test.** `TestControlRoomResumesOnlyThePauseThatItShowedAndGivesHQsAnswer`, in a browser. It failed on the code before the fix.

**Cost.** While the leader runs an earlier release, the page's Resume is refused. The command still works.

**Second look.** A tester of this fix, a model, met that cost in the first step of an upgrade: 422, `body.seen_seq: unexpected property`. The client now
answers exactly that refusal with a plain resume, so a leader of release 2 resumes as it always did, without the check. A parameter in the address
would be refused too, and a follower of release 2 would drop a header on its way to a leader that could check.
`TestAResumeDropsItsCheckOnlyForALeaderThatDoesNotKnowIt` failed first.

**Third look.** A tester, a model, showed on processes that the page still undid a plant's rollback, and a colleague's pause without a reason, if the rollout had been paused already: neither left a pause in the history.
The first is now recorded as a move, and the second as a note, unless it only repeats the last pause, by the same name and with the same reason. `TestAResumeUndoesNoLaterPauseOfARolloutThatWasPausedAlready` failed first. Webhooks get a second `rollout.paused`, with the plant's reason.
