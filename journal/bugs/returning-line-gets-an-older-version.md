# A line that was listed again got an older version

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A line left the fleet file on v2, whose files HQ then deleted. It came back on v1, "as it did before it left the fleet".

**Cause.** The versions without files were dropped from its list, and the rest were kept.

**Fix.** If HQ lacks the files of the newest that is not withdrawn, the line gets none and needs `--initial`. If the newest was rolled back, the
answer says so.

**Test.** `TestALineThatReturnsGetsNoOlderVersionForWantOfFiles`, which failed first.
