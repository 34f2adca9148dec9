# A line that is unheard at many promotions loses the version that it runs (open)

**Found by** a tester, a model, on processes. The reasoning is a model's too.

**How it showed.** A plant on v3 was cut off at the promotions of v4 to v7, took v7, and was cut off at the next three. On its return it served v3, then v6, then v10, all unmarked. In a freeze it stayed on v6.

**Cause.** A plan lists at most nine good versions. For a line that it does not hear at a promotion, HQ keeps the newest three and the oldest six, since such a line cannot have moved on. But it can between two promotions, and HQ records what a line runs only at one.

**Weighed, not built.** Keeping the version beneath the missed ones must drop another that the line may need, and helps no line that is off in a plant which is not. Trimming the list when the plant catches up has that gap too.
A whole fix records what a line runs whenever it is heard. That is a new change to plans, which merges compare, and we were to make only small and sure changes.

**Test.** `TestALineThatIsUnheardAtSevenPromotionsKeepsTheVersionThatItTookBetweenThem` is expected to fail.
