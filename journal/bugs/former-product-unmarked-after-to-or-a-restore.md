# A former product's version judged unmarked after `--to`, or after a restore

**Found by** a tester of the marks, a model, on processes.

**How it showed.** A retooled line still listed its former product's version, since one of its nodes was dead.

- `rollback v2 --to v3` left the line on that version, unmarked, for as long as v3 took to load. The answer said only "will serve v3".
- After a plain rollback the marks were right, until HQ was restored from a backup from before the retooling. They then stopped for good.

**Causes.** A node marked only while the newest good version was a former one, and `--to` puts a newer one on top at once. And HQ derives a line's former versions from a
successor in its list, which a plan leaves out once it is withdrawn.

**Fixes.** A node marks every verdict of a version that the plan calls former, whatever else the line has. That removed a rule, and covers a crash of the new version too.
The answer to `--to` names the version that serves meanwhile. A merge lists a withdrawn successor again. If the plan does not show which it was, the last to be tried that fits
stands for it; a wrong guess changes only which rollback status recommends for `--to`.

**Tests.** `TestAFormerProductsVersionIsMarkedWhileTheNextOneLoads`, `TestARollbackSaysThatAFormerProductsVersionServesUntilItsToHasLoaded` and
`TestAMergeKeepsTheMarksOnAFormerProductsVersion`. Each failed first.

**Cost.** A retagged node that has yet to take the promoted version, or cannot load it, now marks every verdict too.

**Second look.** An HQ that knew the former version only from a plan lacked its tags, and marked nothing. The merge now notes the plan's word in the line's list, and HQ goes by that
until it has the files. Publishing those again began no epoch, although their tags can change a plan; it now does. `TestAnEmptyHQKeepsTheMarksOnAFormerProductsVersion` failed first on both, in the rules.
A first try made a fleet file panic: two places had taken "its tags fit" and "it is no former product's" for one thing. Until the files are back, giving the line its old tags does not end the marks.

**Third look.** A tester of the pages, a model, saw both confirmations promise a fall back to the former product's version in green. They now list such a line among those that may be left with nothing that works
(`TestAFormerProductsVersionIsNoFallbackToCountOn`, written with the fix). The rollback still needs no `--without-fallback`: the line goes on judging, marked, and a refusal would hold up a rollback that release 2 took.
