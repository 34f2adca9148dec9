# After a power cut, HQ waited for a plant that had been shut

**Found by.** A model that tested the core, as a lead. It has been shown with three replicas in one process.

**How it showed.** A replica was down while a plant's agents were revoked, and led after a power cut. HQ stayed closed, and waited for that plant.

**Cause.** Each replica notes the plants outside its log, in case that goes back. The note counted even if the log was the later of the two.

**Fix.** The note names its history, and does not count once the log continues that.

**Test.** `TestHQAwaitsNoPlantThatWasShutWhileItsLeaderWasDown` fails with the fix taken out.

**Cost.** None in availability. A field in `ended.json`. A note of release 4 counts as before until the plants change.
