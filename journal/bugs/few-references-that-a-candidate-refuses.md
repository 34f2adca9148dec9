# A candidate that could read none of a few master images was in no doubt

**Found by.** A model (I), while trying the new decoder [`strict`](broken-jpegs-are-judged.md) on references, on processes.

**How it showed.** A line had eight master JPEGs with spare bytes, which its version read and a `strict` candidate refused. The outcome was `too_few`, so nothing held the line, although the manual promised a doubt. With any number of images, nothing said why they failed.

**Cause.** The doubt took ten failures, while three misses of three are enough. A node gave the agent the answer and dropped the error.

**Fix.** Three failures are enough, if they are over a tenth of the set. The node logs one cause in each task.

**Test.** `TestAStrictCandidateThatRefusesALinesFewMasterImagesIsInDoubt` failed first. `TestReferenceOutcomes` has both sides of the limit.

**Cost.** On a set of under a hundred images, three to nine failures can now call a person.

**A decoder that dies** was tried with it, once each, on a line of two with 150 JPEGs. No run blamed an image for a crash, and after a restart of the nodes all 150 were scored.

| `kestrel-jpeg` is killed | Kills | The incumbent failed on | The candidate on | Outcome |
|---|---|---|---|---|
| Every 20 ms | 206 | 6 | 3 | `too_few`, as without the fault |
| As soon as it is seen | 496 | 148 | 2 | Doubt |
