# A one-slot node that had not timed the old version blamed an equal candidate

**Found by.** The model that mended [the same for a node that had](overload-cancels-an-equal-version.md).

**How it showed.** Two nodes shared 30 parts a second, and both versions took 50 ms. One node restarted on the candidate, and the other then died. The gate cancelled the rollout, with 21.6% late against 1.07%.

**Cause.** The node had the old version's time only in memory. With none, it charged every late part to the candidate.

**Fix.** It saves that time with its state. A node that has none, such as a standby, charges nothing while a peer is missing, if the candidate [has time for its own share](../whose-overload.md#a-missing-peer). The same case now passes, with 0.30%.

**Test.** `TestTheBaselinesTimeOutlastsARestart` and `TestAOneSlotNodeThatNeverTimedTheBaselineDoesNotBlameAnEqualCandidate`.

**Cost.** A field in the node's state. Such a standby also excuses a slower candidate until its peer is back. On a whole line that is overloaded it [still blames the candidate](../whose-overload.md#what-stays-impossible).
