# A fallback passed the frames that had ended its successor

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A camera lost its region, and the good version refused the frames. When the next rollout needed a slot, the node gave that version up. The one before then passed 1,289 of 2,581 defective parts with no mark.

**Cause.** Once the fallback was on duty, nothing remembered why. Marking stand-ins alone would have left this open after any ten failures in a row.

**Fix.** The node saves which versions it has left for failing on parts. While one of them is a good version newer than the serving one, the duty is marked and status shows `stand_in`. The frames still count against the version, since the node cannot tell whether it or the camera is wrong.

**Test.** `TestAFallbackMarksItsVerdictsWhileTheGoodVersionRestsForFailingOnParts`.

**Cost.** Every verdict is marked during the rest, which is a minute at first, even if the camera has recovered. The node's state has a new optional field, `given_up`.
