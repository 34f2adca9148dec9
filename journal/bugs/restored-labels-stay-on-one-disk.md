# Restored labels never reached the other agent

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** A backup was copied over an agent that had run. When that agent lost its disk again, none of the 100 restored labels was left.

**Cause.** The other agent's place in the log was still valid, and the restored files lay before it.

**Fix.** Each index that is built has a random name, which goes with every page. The puller begins again when it changes. The puller compares, and not the sender, because an older puller drops the name and would be sent back to the start for ever.

**Test.** `TestRestoredLabelsReachTheOtherAgent`, which failed before.

**Cost.** Every rebuild makes the other agent read all of this one's logs again. An index from before this change has no name, so the upgrade itself causes no such reading.
