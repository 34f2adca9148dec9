# The collapse alarm was slow late in a minute

**Cause.** As with [the tripwire](tripwire-is-slow-late-in-a-minute.md), a minute's sound rejects diluted the lost ones. A promoted version that went blind passed 39 defects early in a minute and 224 late. A model found it.

**Fix.** A minute's bucket also counts its rejects by the second, in memory only. A line's collapse alarm tries a window from each second of this minute and the last.
The tripwire's list of newest rejects would not do: it mixes versions and epochs, and has no count of runs.
Nor can the seconds replace that list: they count no passes, which the limit on extra rejects needs, and the tripwire must also see a partial loss. So both stay.

**What failed.** At first any such window of 50 rejects counted, and false holds rose. One that began within a run missed the run's pairs, which are counted at its start, and some start always fitted a run.
Now a window takes the runs of the longer ones, and counts only if 95% of its rejects are lost, net.

**Method.** A throwaway test gave one line random parts at 40 a second, with no labels, and judged it each second. The rollout took three minutes. A tenth of the rejects were lost and a tenth gained.
Each row has 200 seeds, the same for each rule, and its event begins at a random second. A run is of parts that only the old version rejects, so its holds are false.

|Event|Rejects a minute|Before|First try|Now|
|-|-|-|-|-|
|Blind: mean defects passed|800|147|55|61|
|Blind: mean defects passed|240|90|49|52|
|Run of 20, at three densities: holds|240 or 800|0|0|0|
|Run of 50, every fourth part|24|0|0|0|
|Run of 50, every fourth part|240|3|13|3|
|Run of 50, every part|240|0|0|0|
|Run of 50, every third part|800|4|4|4|
|Run of 50, every part|800|3|22|3|
|Run of 100, every fourth part|240|78|199|78|
|Run of 100, every part|240|4|134|4|
|Run of 100, every third part|800|38|108|38|

Sixty hours with no runs, at three mixes of disagreement, gave no hold under any rule.

**Cost.** Fifty rejects in a row that only the old version makes, at the line's usual rate, look like blindness. They now hold the line at any second, as they did early in a minute.
A partial loss and a plant's sum still count by whole minutes.

**Tests.** `TestAPromotedVersionIsHeldAsQuicklyLateInAMinuteAsEarly`, `TestARunOfDroppedRejectsLateInAMinuteHoldsNoPromotedVersion`.
