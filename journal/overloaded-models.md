# How much work may wait for a model

A node refused a part once 2 s of usual work was ahead of it, on the ground that a station waits that long. Trying the PyTorch example on a busy CPU showed
the mistake: two nodes, far too slow for 40 parts a second, gave 31 verdicts for 4,242 parts. The queue stayed full, so nearly every verdict came just after its station had left.

A test in virtual time shows that slight overload is enough. At 30 ms a part and 40 parts a second, stations got 1,227 verdicts of a possible 2,000.

The limit is now 1 s, and the usual time starts from the fastest warm-up, where it began at zero and let a slow model's first queue grow without bound. The test
then gets at least 80% of the possible verdicts at 30, 200 and 900 ms a part. We did not repeat the trial on real processes.

We did not build a limit on each part's own wait. Behind one slow frame, or a pause of the machine, that would lose parts which are now only late.
