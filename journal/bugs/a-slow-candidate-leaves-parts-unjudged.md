# A slow candidate left half of its line's parts unjudged

**Found by.** The checker of clients' records, a model that had written none of the code.

**How it showed.** A candidate of 95 ms a part served on two nodes with 40 parts a second. About 600 parts got no verdict in 29 s, with the good version loaded beside it.

**Cause.** A refusal for want of time counted against no version, so only HQ's gate ended the candidate.

**Fix.** When a candidate is late, the node compares both models' queues. If parts come steadily too fast for it, and the good version takes at most three quarters as long and has time, it gives the candidate up whole. HQ treats that as a failed load, and `node show` says why.

The first draft waited for a refusal. By then a second of parts was queued, and 11 were lost. It also gave up on one burst, which an old test caught.

A one-slot node has no second model to measure, and still waits for the gate.

**Test.** `TestACandidateThatIsTooSlowForItsLineCostsNoPart` and `TestOnlyAClearlyFasterModelRelievesOneThatIsSteadilyOverloaded`.

**Cost.** Such a rollout is cancelled even with `max_late_fraction: off`.
