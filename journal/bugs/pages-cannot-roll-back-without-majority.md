# The control room could not roll back while HQ had no majority

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** With two of three replicas dead the pages offered no version and no form, and the bad version gave 120 of 120 later verdicts.
Another tester saw that pages which are not live showed no banner.

**Cause.** Every call of the pages was refused without a majority, and `/pulse` ignored it.

**Fix.** The chooser and a bare form come from the replica's own state, and the form makes the call regardless. `/pulse` reports the lack of a
majority. A banner used to hide any problem under it, which would have hidden the answer that names the plants that obey: it now hides only a live
one.

**Test.** `TestControlRoomRollsBackWithoutAMajority`, in a browser. It failed on the code before the fix.

**Cost.** The form has no forecast, and the list may be behind.
