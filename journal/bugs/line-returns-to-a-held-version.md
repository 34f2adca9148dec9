# A line that came back to a held version served it unmarked

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A line had begun on v2, and was retired or on v3 when its plant held v2. Listed again, or rolled back, it passed about 80 defects unmarked. `rollback --to` even said that it would mark them.

**Cause.** [A hold's `From`](hold-spares-a-line-that-began-on-it.md) took in only what lines were on when the alarm rang.

**Fix.** It also takes in their offers and fallbacks, and those of retired lines. To extend it only when a line comes back would miss a cut-off plant's own rollback. A line that the held rollout was to send back still keeps its fallback, and the answer of `--to` goes by what the line will do.

**Test.** `TestAnAlarmCoversALineThatComesBackToItsFiles`.

**Cost.** A rollback that leaves its lines only such a fallback needs `--to` or `--without-fallback`.
