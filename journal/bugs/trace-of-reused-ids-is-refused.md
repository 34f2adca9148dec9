# The trace of a line with reused ids could not be imported

**Found by.** A model that tested the clients and connectors, and had written none of them. No release had it.

**How it showed.** One of 40 carriers had a defect in one of 8 laps. The import refused all 320 labels, with any flags.

**Cause.** [An earlier fix](two-views-in-a-trace-saved-a-defect-as-good.md) took a trace's near rows for views of one part, also if the sender had named the column of times.

**Fix.** `--judged-column time` says that each row is another part, as in release 4, and the refusal offers it.

**Test.** `TestATraceOfReusedIDsIsReadOnceItsSenderSaysSo`.

**Cost.** With that flag, two views with opposite results reach the agent, which names the second as contradicted.
