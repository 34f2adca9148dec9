# Following the recovery manual

Every recovery step was typed on real processes, from the manual alone: three replicas, two agents, a line of two nodes under a camera,
and a second plant that was never built. No line changed its version except by a command. Tests had passed all along, and missed these:

| What happened | Why no test saw it | Now |
|---|---|---|
| After a merge, a cut-off plant refused its spare's join token, and a revoked join token worked again | Join tokens travel in a list of their own, which had no names, and the merge read only the other list | They have names, and merge like the rest |
| `kestrel history` said "caught up with" and nothing more | Tests read the JSON | It prints what a merge or restore did |
| A plant's backup, copied over an existing ledger, made every trace report damage | Tests restore into an empty folder | The manual says to remove the ledger first |

A join token that HQ learns from a plan gets no epoch of making. With the plan's epoch it would count as newer than every revocation,
and a revoked machine that knows it could enrol again under its old name.

One test run had a revoked token force a start. Its log did not say why. The one path that we found needs three things at once: the surviving
disk lagged, the emptied replica had not yet noted the revocation, and the survivor took over a second to answer. A test that arranges those
failed in the same way. So a forced start or a restore now asks the other replicas again, after they have answered for their logs.
