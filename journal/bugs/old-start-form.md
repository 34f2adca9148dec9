# An old plan's form started a rollout that a colleague had cancelled

**Found by.** A tester of the clients and pages, a model, as two leads from reading.

**How it showed.** The form of a plan that was opened before a rollout began and was cancelled started it again. And the plan of an older version did not say that lines would go back, while its form called the reason optional.

**Cause.** The form named its file, and not the state that its plan was for. Only the start itself asked which lines go back.

**Fix.** The form names the version's last rollout that had ended, and is refused if another has ended since. The plan, also the command's, warns of lines that may go back.

**Test.** `TestControlRoomStartsNoRolloutAgainFromAnOldPlanAndSaysWhatGoesBack`, in a browser. Its first half failed first.

**Cost.** The page checks just before it starts, so a cancel within that moment is still missed.
