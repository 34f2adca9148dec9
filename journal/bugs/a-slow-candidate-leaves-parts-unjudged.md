# A slow candidate left half of its line's parts unjudged

**Found by.** The checker of clients' records, a model that had written none of the code.

**How it showed.** A candidate of 95 ms a part served on two nodes with 40 parts a second. About 600 parts got no verdict in 29 s, with the good version loaded beside it.

**Cause.** A refusal for want of time counted against no version, so only HQ's gate ended the candidate.

**Fix.** When a candidate is late, the node compares both models' queues. If parts come steadily too fast for it, and the good version takes at most three quarters as long and has time, it gives the candidate up whole. HQ treats that as a failed load, and `node show` says why.

The first draft waited for a refusal. By then a second of parts was queued, and 11 were lost. It also gave up on one burst, which an old test caught.

The first fix failed too, as its tester, a model, showed. It went by an average of about eight turns, so four heavy frames or a stutter of 0.4 s ended a sound candidate. Now every turn of the last 0.75 s, and each of the last eight, must have been too slow, or the model must have been behind for a second.

A one-slot node has no second model to measure, and [was mended later](one-slot-node-keeps-a-slow-candidate.md).

**Test.** `TestACandidateThatIsTooSlowForItsLineCostsNoPart`, `TestOnlySlownessThatLastsCallsForRelief` and `TestOnlyAClearlyFasterModelRelievesOneThatIsSteadilyOverloaded`.

**Cost.** Such a rollout is cancelled even with `max_late_fraction: off`. A candidate that turns slow later, or is slow on only some frames, stays for a second or two, and may refuse parts meanwhile. [Until then it looks like a stutter](../whose-overload.md#what-stays-impossible).
