# `plant find` had no verdict for an id that was copied from a trace

**Found by.** Three models, which tested the clients, the plants' data and the pages, on real processes.

**How it showed.** A trace spells out a GS1 code's separator, and disarms a leading `+`. Given that text, `plant find`, `trace --part` and both pages knew no such part.

**Cause.** Only the reader of label files undid the spelling.

**Fix.** `part.IDsMeant` gives the text and the id that it spells, and every search takes both. If the plant has both ids, each verdict says which it is on.

**Test.** `TestAnIDIsFoundAsItIsAndAsATraceSpellsIt`, which failed before.
