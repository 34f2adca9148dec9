# A start that was sent twice was refused, although it had started the rollout

**Found by.** The browser test `TestControlRoomStartsARolloutAndGetsItPastItsBlockers`, in a full run on a busy machine.

**How it showed.** After a double click the page said "Nothing was changed", and that the request id was used for another request. The rollout was running.

**Cause.** A fix of the same day had put into the command the epoch that the leader had heard from every plant. A retry is known by the hash of its command, and between the clicks the plants had reported the new epoch.

**Fix.** That field is left out of the hash, like the other facts that the leader adds to a command.

**Test.** `TestARetriedStartIsTheSameChangeWhateverTheLeaderHasHeardSince`, which failed first.

**Cost.** None.
