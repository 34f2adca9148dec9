# An old Remove form deleted a reference that a colleague had put right

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A reference's page showed it as good. A colleague removed it, and added it as defective. The first page's button then removed the new one.

**Cause.** The form named only the key, which is the picture's hash.

**Fix.** It also names the truth that it showed, and is refused if the reference has another. A form from release 2 names none, and acts as before.

**Test.** `TestAFormRemovesNoReferenceWhoseTruthHasChangedSinceItsPage`, which failed first. That case of the tester's script passes.

**Left.** A change of class alone refuses nothing, since the picture and its truth are those that the person saw.
