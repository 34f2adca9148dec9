# With thousands of revoked tokens, HQ did not open after a power cut

**Found by.** A model that tested [opening with the plants' lists](hq-forgets-what-a-plant-knows-as-revoked.md), on real processes. It was a regression from that fix.

**How it showed.** With 3,000 revoked tokens and 48 agents, HQ was still closed 110 s after a restart, and also after `force-start`.

**Cause.** Every agent showed its list with each exchange, even one that was HQ's own. For each token of each list, the opening searched all tokens. It ran out of time, and began again.

**Fix.** A closed HQ asks only for the lists that it does not know, once each. It takes a list in one pass over the tokens, and in one patch.

**Test.** `TestHQTakesAListsTokensInOnePatch` failed first. No test times the opening, which only the finder's script shows.

**Cost.** A field in HQ's answer, which release 4 ignores.
