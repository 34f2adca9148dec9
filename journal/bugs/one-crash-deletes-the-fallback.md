# One crash of the fallback's runner deleted the fallback for good

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The node deleted its files, never fetched them again, and said that it was current.

**Cause.** A version that rested was hidden from the list of what to keep, and a failed version that is not on disk is never fetched.

**Fix.** A resting fallback stays on disk.

**Test.** `TestAFallbackThatCrashedOnceIsKeptAndLoadedAgain`.

**Cost.** One more model on disk during the rest.
