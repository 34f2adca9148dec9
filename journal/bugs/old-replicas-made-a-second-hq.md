# Old replicas that were left running made a second HQ

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** Only a warning in the manual stood against it. In a test, three old replicas went on taking changes beside five new ones.

**Cause.** Nothing told one set of replicas from another.

**Fix.** `hq init --from` gives a set of another size a later generation. An old replica stops, and marks its folder, when a running replica of a later set calls it, or when an agent shows it that set's number. The number comes sealed with the copy of the log, so no agent can make one up. A new replica that only waits to boot stops nothing.

**Test.** `TestOldReplicasStopOnceANewSetIsAtWork` and `TestOldReplicasStopOnceAPlantHasHeardANewSet`.

**Cost.** A file in the identity folder, and a field in three messages. Release 4 ignores them.

**Left.** An old set that hears neither the new one nor any of its plants runs on.
