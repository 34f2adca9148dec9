# A way back hung on a line that had missed the newer version

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A plant missed v2, and the fleet was sent back to v1. The wave waited there for a second opinion, and asked for nobody.

**Cause.** The rollout takes such a line only to end its offer. The gate wanted v1 compared with itself.

**Fix.** The gate asks no labels of a line that stays on its version. It still needs its reports and its soak, and the line does not begin the offer meanwhile. To drop the offer at the start would have passed over approvals, and outlasted a cancellation.

**Test.** `TestAWayBackAsksNoLabelsOfALineThatNeverLeft`.

**Cost.** None.

**Second look.** A model that tried the fix showed that it had made a worse bug. If the only required line stayed, the wave asked no labels of the lines that changed either, and promoted a worse version. That line's plant now answers in its place. The default waves also still queued a plant that stays.
`TestAWayBackIsJudgedOnTheLinesThatChangeBesideARequiredOneThatNeverLeft` and `TestTheDefaultWavesOfAWayBackQueueNoPlantThatNeverLeft`.

**A changed test.** `TestRandomCommands` wanted a hold for every untried line, and then failed in about one run of sixty: a rollback had put a line back on the version that a rollout brought again. It now leaves out a line that is already on that version.
