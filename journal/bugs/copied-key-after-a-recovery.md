# A copied key was not marked as such after a recovery of HQ

**Found by.** A tester of the operator's tools, a model that had written none of the code, from reading. It has not been shown on processes.

**Cause.** Until it has stamped an epoch, a copy says that it may have been made at any, which was written as 2^32. A recovery leaps past that, so in
that time the copy could have confirmed a rollback for its original.

**Fix.** It is the largest number that JSON keeps exact.

**Test.** `TestKeyRemembersThatItCameFromAnotherMachine`.

**Cost.** None.
