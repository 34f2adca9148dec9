# A node that refuses one rollback is called silent in later ones (open)

**Found by** a tester, a model, on processes.

**How it showed.** A line's only node was refused on the withdrawn v1. `rollback v3 --wait` timed out, and said of it "no report for 3s", although it was connected and never had v3.

**Cause.** A refusing node goes on reporting its old epoch, so it confirms nothing. `countLine` takes it for a refusal only if it serves the version that is asked about.

**Not attempted.** It was reported minutes before the last change to the code was due, and errs on the safe side. `TestARollbackNamesANodeThatRefusesAnEarlierOne` is expected to fail.
