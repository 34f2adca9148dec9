# Sending a line back could withdraw the older version everywhere

**Found by.** A tester who checked a record of clients' requests and one of the core, each a model that had written none of the code.

**How it showed.** The gate of a rollout that sent one line back withdrew its version for ever, if `rollback --to` had brought that version, or if it
was off the line's list and HQ had ever been restored.

**Cause.** `sendsBack` spared only versions that had passed a gate, and ordered them by `First`, which was the same for every version after a
recovery.

**Fix.** `goesBack` decides for one line, by files. A version on the line's own list needs no gate. Any other is ordered by `First`, and by `Used`
where a merge has made those equal.

**Test.** `TestAGateWithdrawsNoVersionThatALineGoesBackToOrHasAlone`, which failed first.

**Tried and dropped.** Ordering by `Used` alone, on paper only. A second run of an old version for one skipped line would make it the newest.
