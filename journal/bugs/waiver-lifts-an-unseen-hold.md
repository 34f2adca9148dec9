# "Waive the gate" lifted a hold that its page did not name

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** The page of wave 2 named only p02. Its button ended the hold of p01, and the history gave that lift to the gate.

**Cause.** The page knew no holds, the request did not say what the person had seen, and the waiver kept no author.

**Fix.** The page and the command's answer name each alarm. The page sends `seen_seq`, and HQ refuses if a hold has come since. The lifts are recorded under the waiver's author.

**Test.** `TestAWaiverNamesTheHoldsThatItCoversAndSparesThoseUnseen`, and `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold` in a browser.

**Cost.** A field in the rollout's state and one in the request.
