# A freeze could be overtaken by a plant's catching up

**Found by** a model that tested the operator's tools, by reading. It was shown in HQ's rules, and not on processes.

**Cause.** The leader looked for a freeze when it found a plant ready for a missed promotion, and not again when it decided that change. A freeze that was saved in between held nothing.

**Fix.** The decision refuses it in a freeze. `TestAFreezeThatOvertakesAPlantsCatchUpHoldsIt` failed first.
