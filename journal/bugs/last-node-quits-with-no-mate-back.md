# Restarting all nodes on a build that did not start stopped the line

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** A minute after the signal the line's last node ended, although no mate had come back.

**Cause.** The wait had a deadline, because a node cannot tell a restart from the shutdown of its plant.

**Fix.** Parts tell them apart. Past its deadline a node stays until a mate serves, no part has come for a minute, or a second signal arrives. It asks
systemd for more time every 10 s.

**Test.** The scenario "the last node that is told to stop stays while parts arrive" of `TestLines` failed first. The tester's script passes. The
extension has not been run under a booted systemd.

**Cost.** Stopping or shutting down every node of a running line does not end by itself. Nor does stopping a node that can reach none of its mates.

**A tester of the fix,** also a model, found two new bugs in the endless wait. A node in it ignored a rollback and took no `allow-stop`: it now loads
its fallback first, shows as refused if it cannot, and ends when the line may stop. And a revoked node, which no mate answers, never ended: it keeps
its deadline. `TestANodeThatWaitsForADeadMateStillObeysARollback` and `TestARevokedNodeKeepsItsDeadline` hold these, and the tester's scripts pass.
