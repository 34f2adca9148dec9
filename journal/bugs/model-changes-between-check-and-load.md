# A model's file could change between its check and its load

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** From reading. The test shows it on processes, with a byte changed while the runner loads.

**Cause.** The files were hashed once, before the wait for memory and the load.

**Fix.** They are hashed again after it, and damage unloads the model and fetches it anew.

**Test.** `TestBytesThatChangeDuringALoadDoNotServe`.

**Cost.** One more pass over the files in each load, also in a rollback that needs one. A file that is changed and changed back is not noticed.

**Also considered.** Serving first and checking meanwhile would save that time in a rollback, but could give wrong verdicts.
