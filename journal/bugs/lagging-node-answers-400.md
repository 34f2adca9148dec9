# A node that lagged behind its line told stations to give up

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A node came back with the old version after the camera had changed. It answered 400 to frames that its mates could judge.

**Cause.** It thought only of mates with an older version.

**Fix.** It answers 503 while it has mates and the line has a live candidate, a newer good version or a plan that waits.

**Test.** `TestANodeThatLagsLeavesToItsMatesTheFramesThatItCannotRead` and `TestANodeLagsWhileAMateMayServeANewerVersion`. The tester's script passes.

**Cost.** A bad frame visits further nodes while one lags.

**Also considered.** Answering 503 whenever the plan has another version would have done away with 400.
