# A line that was off served a version that misses all of its master images

**Found by.** A model that tested the fixes to the scoring of references. Release 2 has the bug too.

**How it showed.** A line with 12 masters was off while a version was promoted elsewhere. It came back, found that the version misses all 11 that its own catches, and served it with no waiver.

**Cause.** So few images give a doubt and no proof, and a doubt held no promoted version, because no rollout is left to waive.

**Fix.** The line passes such a version over, as it does one that is proven worse. That needs no waiver to end: the line keeps judging with its version, takes the next candidate (whose doubts can be waived), obeys rollbacks, and takes this version once the references are removed. Its nodes are `refused` with `worse_on_references`, and the plant's status keeps the counts. Nothing is withdrawn on a doubt.

A waiver of the last wave can be followed by the promotion before the waived line has swapped. The hold alone would then have undone the waiver, so the promotion marks the version on each line that the rollout had cleared.

**Test.** `TestALineScoresAGoodVersionThatItMissed` wanted the line to serve, and now wants the hold; it failed before the change. `TestAPromotionKeepsWhichLinesWereCleared`. The tester's script passes.

**Cost.** A line that was off can stay a version behind on a doubt that is chance, or because over a tenth of its set is unreadable, until a person acts or the next rollout comes. Its own labels cannot end that doubt. Plans have a new field; where it is absent the line is held.
