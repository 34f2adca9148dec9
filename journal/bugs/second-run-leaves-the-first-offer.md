# A line took a version that a second run had skipped there, or paused

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A plant had missed v2's promotion. The file was started again, with that plant in wave 2, and the plant was skipped. It served v2 three seconds after its link returned.

**Cause.** The first run's late offer stayed in force beside the second run.

**Fix.** A line that is in a rollout of the same files gets no lease for the offer, unless it has begun. A skip takes the offer away. A cancellation ends only the second run, so the offer is then in force again.

**Test.** `TestASecondRunTakesOverTheOfferOfALineThatMissedTheFirst`.

**Cost.** Such a line waits for its wave.
