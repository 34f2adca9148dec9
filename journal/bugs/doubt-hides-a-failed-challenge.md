# A doubt about one part hid a challenge's failure on another

**Found by.** A model that tried to break [the fix for idle lines](challenge-on-an-idle-line-passes-a-miss.md), which caused it. No release had it.

**How it showed.** Both cameras passed a bad part. The command exited 2 about another part, and raised no alarm.

**Cause.** The first refusal ended the search for every part.

**Fix.** A doubt about a right verdict refuses only a challenge that would pass.

**Test.** `TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns`.

**Cost.** None.
