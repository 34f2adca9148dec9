# In a carrier line's first laps, the queue showed another lap's picture, and a challenge passed a miss

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** After three laps of 100 carriers, the page asked about the first lap and showed the third. Five of five cracks were saved as good. In the third lap, a challenge exited 0 for a part that was rejected, and passed 6 s later.

**Cause.** The ledger takes laps for cameras until the fourth lap, or for ten minutes. So `showsMore` picked among laps, while the label named the first. A challenge counted each lap as a camera.

**Fix of the queue.** The form and the picture's address have the time of the view that is shown, and a collected reference records that time. When the ledger splits the part, the label stays with its picture, and the other laps join the queue. In the same case, the five false rejects are now saved as good, and the five cracks wait for their labels. Showing the first view instead would hide a defect that only a later camera sees.

**Fix of the challenge.** Parts reach a further camera while new ids keep coming, but no carrier is back before the others have come. `cameraSpan` counts only verdicts as far apart as the line has shown in that way, or within 2 s. This can only turn a pass into a refusal.

**Tests.** `TestAPictureNamesItsLapBeforeTheLedgerKnowsOfLaps`, `TestTheQueuesFormAndPictureNameTheViewThatIsShown` and `TestAChallengeTellsFirstLapsFromCameras`. Both cases failed on real processes before, and pass now.

**Cost.** A field in the catalog, which release 4 ignores. A reference that it collected has no such time, so its second look names the first view as before. If a camera over 2 s further on passes the bad part, and the line ran other parts for less than 2.5 times that delay, a sound challenge is refused until the line has run longer.

## What stays impossible

If half of the ids first come after the others have come round, the first laps give the same records as a running line's cameras. The manual lets one reject among a part's cameras be enough, so there a challenge can still pass a miss that follows a reject within 30 s.

**Since then.** Release 6 [mends what was left open](../views-of-a-part.md).
