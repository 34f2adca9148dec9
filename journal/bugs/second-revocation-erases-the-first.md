# A thief keeps his token if the stolen one is revoked again before HQ finds the first revocation

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** HQ lost its disks, and a cut-off plant its data folders. A revoked admin made a token and a webhook, and her token was revoked again. Both stayed when the plant returned.

**Cause.** HQ's new list names the same hash, so the plant dropped the lost history's list before it had shown it. The same held for a person whose sessions were ended again.

**Fix.** A list replaces one of another run only if it has the same revocations of admin tokens, by their times, and the same ends of sessions (`Revocations.Proves`). Otherwise a machine keeps both, and the agent shows both. No format changes, and release 4 keeps no lists.

**Not chosen.** To keep a list until HQ has seen it needs a word from HQ that reaches every node. To compare the times in `Covers` would make the lost list replace one in which HQ has only relearnt the revocation, and HQ would send that for ever.

**Test.** `TestASecondRevocationLeavesTheProofOfTheLostOne` failed first, and the finder's case now passes. `TestALostHistorysListThatIsShownAgainChangesNothing` guards the cost. The case with sessions was shown only on the rules.

**Cost.** A plant keeps the lost history's list for good, and shows it once to each leader. So it does with an earlier run's list, if it has missed the lists between that and a person's next end of sessions.
