# An event that its receiver rejected was dropped

**Found by.** A model that read the manual and the journal.

**How it showed.** An event that got 400 was given up once a later one had been taken. Only the log said so, and the webhook looked sound.

**Cause.** HQ took that for a type of event which the receiver would never want.

**Fix.** It is tried each minute until it is taken, and the webhook counts as failing meanwhile. Later events still overtake it, since a rollback's event must not wait behind it, and HQ still keeps only 64.

**Test.** `TestARejectedEventIsKeptAndHoldsUpNoLaterOne`, which had asserted the drop.

**Cost.** A receiver that answers 400 to unknown types now raises `KestrelWebhookFailing`.
