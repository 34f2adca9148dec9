# A challenge passed although the bad part's last run was missed

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** Two runs within 30 s counted as two cameras' views, so the first one's reject hid the miss.

**Cause.** Nothing asked how many views the line's parts have.

**Fix.** If the last view is a pass, the reject must lie within the median number of views of the line's other parts, in the three minutes either side. Otherwise the challenge is refused.

**Test.** `TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns` fails with the fix taken out.

**Cost.** One more trace for such a challenge. This fix [failed on an idle line](challenge-on-an-idle-line-passes-a-miss.md).
