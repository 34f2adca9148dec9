# A restore paused a rollout, and no webhook said so

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** The receiver's next event was `rollout.resumed`.

**Cause.** A feed counted the restore's own entry as told.

**Fix.** It begins one entry earlier.

**Test.** `TestARestoreTellsWhatItsBackupHadNotToldAndWhatItPaused`. `TestAFeedBeginsAtItsWebhookOrAtARestore` expected the old place.

**Cost.** None.
