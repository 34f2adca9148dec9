# The upgrade guide promised a last node that release 2 does not keep

**Found by.** A model that tested the operator's tools, on real processes of both releases.

**How it showed.** Both nodes of a line got SIGTERM, as the guide said, and the first stayed away for 80 s. The second ended after a minute, and 200 of 200 later parts had no verdict.

**Cause.** The guide described the new release's behaviour. But the process that gets the signal in an upgrade is the old one.

**Fix.** The guide gives the one-at-a-time loop for release 2 too. No code can change a process that is running already.

**Test.** `TestTheUpgradeGuidesLoopKeepsALineServing` takes the loop from the guide and runs it on a line under traffic, with a kill for each restart. It fails if the loop's wait is
taken out. It runs today's nodes, and no test reads which releases the guide's words name.

**Cost.** This upgrade takes a loop for each line.
