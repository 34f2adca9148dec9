# A camera was marked for ever if its node learned after its peer

**Found by.** A model that tried to break the second fix of how nodes share frame sizes. No release had it.

**How it showed.** Two cameras each asked their own node. The second began after a restart, and 150 of its 150 sound verdicts were marked.

**Cause.** A node took its peer's sizes in the place of its own, unless the peer had learned them in the last ten minutes.

**Fix.** A node that was on the line before always finishes its own learning, and adds its peer's sizes.

**Test.** `TestANodeThatIsUpgradedLongAfterItsMateLearnsItsOwnCamera`.

**Cost.** Such a node took a lost region in its first 100 frames for usual, [until a later fix](standby-learns-a-lost-region.md).
