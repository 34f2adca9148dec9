# An agent's description of its API left out four calls

**Found by.** A tester of the manual, a model that had written none of the code.

**How it showed.** It had no trace, order, release or replacement.

**Cause.** The list is written by hand.

**Fix.** They are listed. A trace's stream is described only as kestrel's own blocks, with the command that reads them.

**Test.** The check of the description in `e2e/references_library_test.go` now asks for them. I did not run it before the fix.

**Cost.** None.
