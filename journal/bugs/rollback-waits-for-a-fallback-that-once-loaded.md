# A rollback never ended, because a mate had once loaded a fallback that no longer loads

**Found by.** A model that tested fixes on real processes. The fix that keeps a node on a version that works on its mate had caused it.

**How it showed.** Two one-slot nodes had passed v2 over and ran v3, and v1 no longer loaded anywhere. After v3's rollback one node stayed out, failing on v1.
The other could not leave, and judged with v3.

**Cause.** A node shunned the passed-over v2 while v1 had loaded on a running mate at any time. A mate that cannot leave never tries v1 again, so never takes that back.

**Fix.** Agents tell a node what its mates have in memory now, in a new field of their answer, and only that counts. An agent of release 2 sends none, and
the node then goes by what its plant has.

**Tests.** `TestANodeWhoseVersionWorksOnAMateTakesNoneThatWasPassedOver`, which failed once its mate had only loaded v1 in the past, and
`TestANodeHearsWhatItsRunningMatesHaveInMemory`. The tester's script passes.

**Cost.** A node that fails on the sound fallback takes the passed-over version while no mate has the sound one in memory, although it might load there.
