# Removing a former line's references deleted those of the line in service

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A line was renamed from `L02` to `l02`, and `references list` showed both. `references remove --all --line L02` exited 0, deleted the five masters of `l02`, and left the three of `L02`.

**Cause.** A line's name was matched in any case, and the plan's lines came first.

**Fix.** The exact name of a line that has had references means that line. Removed ones count, or the same command would empty `l02` when it is repeated, which the commands call safe.
An import still prefers the line in service, since a job with the old spelling would otherwise fill a line that no set reads. The ledger already preferred an exact name.

**Test.** `TestALineThatIsRenamedInCaseKeepsItsReferencesApartFromTheOldNames`, which failed first. The tester's script passes.

**Cost.** After such a rename the old spelling lists the old line's references, even when it has none left. An agent of release 2 that answers still matches in any case.
