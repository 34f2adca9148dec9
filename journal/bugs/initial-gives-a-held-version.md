# `--initial` gave a new line a held version

**Symptom.** With v2 held in the whole fleet, `fleet apply --initial v2` gave it to a new line, which served it unmarked. A model that had written none of the code found this on real processes.

**Cause.** A hold names a release, and `--initial` makes a new release of the same version.

**Fix.** `--initial` asks what `rollback --to` asks: whether an alarm holds any release of those files in a scope that covers the line. It refuses, and names `rollout lift`.
Holding the new release too would not help, since a new line has no baseline to serve.

**Test.** `TestANewPlantDoesNotStartOnAVersionThatTheFleetHolds`, on the rules. The fix has not been run on real processes.
