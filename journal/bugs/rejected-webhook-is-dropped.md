# An event that its receiver rejected was dropped

**Found by.** A model that read the manual and the journal.

**How it showed.** An event that got 400 was given up once a later one had been taken. Only the log said so, and the webhook looked sound.

**Cause.** HQ took that for a type of event which the receiver would never want.

**Fix.** It is tried each minute until it is taken, and the webhook counts as failing meanwhile. Later events still overtake it, since a rollback's event must not wait behind it.
That first fix kept only 64. Beyond those, the feed now keeps a place in the history and the types that were rejected, and works the events out again when there is room. A list without a bound would be written to the log with every delivery, and waiting for room would hide rollbacks from a receiver that rejects one type.

**Test.** `TestARejectedEventIsKeptAndHoldsUpNoLaterOne`, which had asserted the drop, and `TestNoRejectedEventIsDropped`.

**Cost.** A receiver that answers 400 to unknown types now raises `KestrelWebhookFailing`. The feed has one more stored field, which a replica of release 4 drops. Deferred events get new ids.

**What a tester broke.** A model showed that a rollback's event was then deferred for good behind events that the receiver never takes, and that a line's alarm which came and went was lost. Both now have room of their own. `TestARejectedRollbackOrAlarmIsRetriedBehindEventsThatAreNeverTaken`.
That kept an alarm's first beginning and end, so one that began again looked ended, and silences, warnings and blocks still waited for good. Each now keeps its last beginning and end, and only the history's events are deferred. `TestAReceiverEndsUpWithEachAlarmsStateBehindEventsThatItNeverTakes`.

**Why order yields.** While a receiver refuses an event, HQ can keep the order or deliver the next rollback's, but not both.
