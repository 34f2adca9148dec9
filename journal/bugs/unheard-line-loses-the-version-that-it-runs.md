# A line that is unheard at many promotions lost the version that it ran

**Found by** a tester, a model, on processes. The fix is a model's too.

**How it showed.** A plant on v3 was cut off at the promotions of v4 to v7, took v7, and was cut off at the next three. On its return it served v3, then v6, then v10, all unmarked. In a freeze it stayed on v6.

**Cause.** A plan lists at most nine good versions. For a line that it does not hear at a promotion, HQ keeps the newest three and the oldest six, since such a line cannot have moved on. But it can between two promotions, and HQ looked at what a line runs only at one.

**Fix.** When the leader hears a line that lists more than six versions, it drops those that a promotion would have dropped. What the line runs is then among the oldest six again.
It leaves the list alone while a built node's version is unknown, during a change of product or a rollout back, and at an empty HQ. Withdrawn entries stay, and so does the version that a line waits on.
Keeping the version beneath the missed ones was weighed instead: it must drop another that the line may need, and helps no line that is off in a plant which is not.

**Test.** `TestALineThatIsUnheardAtEveryPromotionKeepsTheVersionThatItTookBetweenThem` and `TestALineLosesGoodVersionsBetweenPromotionsOnlyIfItHasManyAndNoNodeMayNeedThem` failed first. The tester's script passes, also in a freeze.

**Second look.** A further tester, a model, showed on processes that this also dropped versions ahead of a returning line. One of those was weaker on purpose, and the line's only way past its references, so the line stayed behind, and could withdraw a sound version.
Now only versions older than all that its nodes serve are dropped. `TestALineKeepsEveryVersionThatItHasYetToTryBetweenPromotions` failed first, and both testers' scripts pass.

**Cost.** One more epoch, and a new action in the history. Such a line loses its deeper fallbacks a promotion sooner.

**Open.** A line with a node that is off, or stays behind, between the promotions is no better off than before: that node may need any of the versions. Nothing more was tried, since dropping those had just caused the fault above.
`TestALineWithANodeThatIsOffKeepsTheVersionThatItTookBetweenPromotions` is expected to fail.
