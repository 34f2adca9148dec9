# A waived shadow wave disarmed the disagreement alarm

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** No labels came, and an operator waived the shadow wave. The canary then passed 1,462 of 1,462 defects, with no hold.

**Cause.** The alarms took all parts in shadow for the usual disagreement, although no label had cleared them. Their margin was then over 1.

**Fix.** If a line has served the version and its labels do not rule out a gross loss, only the disagreements that labels decided for the version raise the margin. That goes for extra rejects too, and for the collapse alarm after the promotion. A line that is still in shadow rings no sooner than before, or every version with fewer false rejects would be held before its labels came.

**Test.** `TestOnlyLabelsMakeAShadowsDisagreementUsual`.

**Cost.** After a waiver with no labels, a better version that drops many false rejects is held, as it is in a rollout with no shadow.

**An earlier case is outdated.** `changeover-withdraws-a-sound-version-everywhere` waives a version for a product that the old one always rejects, and labels none. That version is now held, and the old one stops every good part. It failed in 4 of 4 runs, and not with this rule taken out. Without labels it cannot be told from a blind version. A corrected copy lifts the hold once, and passes. A checking model found its last check unchanged. It was not run on the bug that it was written for.
