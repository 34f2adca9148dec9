# A lost end of sessions voided what a later session had made

**Found by.** A model that read the code. Another showed it on the rules.

**How it showed.** HQ lost the end of a person's sessions. She signed on anew and made a token, which HQ revoked once it found the ending. And a token from the session that had been ended was spared, if an admin had ended her sessions again meanwhile.

**Cause.** A session carried only the last ending that HQ knew of, so both sessions looked alike. Any later ending was taken for the lost one.

**Fix.** A session names the run of HQ in which it began, and what it makes in that run stands. Endings are told apart by their numbers. [The rule](../what-revoked-access-made.md)

**Test.** `TestALostEndOfSessionsVoidsOnlyWhatAnEarlierSessionHasMade` failed first.

**Cost.** A field in sessions and entries, which release 4 ignores. She must still sign on again.

**Still open.** A session that began while HQ was closed looks like an earlier one. `TestALostEndOfSessionsSparesASignOnAtAClosedHQ` is expected to fail. A fix must record that in the session, and the test's session must then say so.
