# MQTT said `ok` while a line judged with a rolled-back version

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** After `rollback --to` over a slow link, the status had `ok: true` for over a minute. The verdicts were marked.

**Cause.** Only a node that had given up on its fallback counted.

**Fix.** `ok` is false while a node that knows of the rollback still serves the version. One that has yet to hear of it does not count, or every rollback would flicker.

**Test.** `TestALineIsNotOKWhileItWaitsForTheFallbackOfAWithdrawnVersion`.

**Cost.** `ok` is false while one-slot nodes take their turns.
