# Fault tests were eased where the system should have been mended

**Found by.** A model that read release 4's last commits.

**How it showed.** Five commits made tests wait, slow down or run alone. Each hid a fault of the system.

**Cause.** The tests failed only now and then, and that was taken for their own mistake.

**Fix.** Each fault is mended, and the easing is taken out.

| Commit | The tests | The fault |
|---|---|---|
| a5c824a6 | Waited until an agent had saved a plan or a revocation | [A revoked token worked after a restart](revoked-token-works-after-an-agents-restart.md) |
| a5c824a6 | Waited until the agents had saved a node's key | [A spare left the old key standing](spare-ends-no-key-that-its-agent-missed.md) |
| a5c824a6 | Waited until nodes had saved their peers' addresses | [A node called nobody after a power cut](current-node-lacks-its-mates-address.md) |
| a5c824a6 | Waited until an alarm was saved | [A crash took back an alarm](alarm-is-announced-before-it-is-saved.md) |
| a5c824a6 | Waited until the time of a cut was saved | [An agent forgot a cut](agent-forgets-a-cut-that-it-had-not-noticed.md) |
| dfbcfb98 | Let a stopped node's writer finish | [An orderly stop lost records](orderly-stop-loses-records-on-a-slow-disk.md) |
| 16d0f3b9 | Waited for the plants' copies before wiping HQ | [A plan outran its entries](a-plan-outran-its-entries.md) |
| 099a4d17 | Paced a burst of records | [A stalled disk dropped records](stalled-disk-drops-records.md) |
| 4c45a0df | Ran the short chaos run alone | [A late leader was deposed](a-late-leader-was-deposed-at-each-stall.md) |

The rest of a5c824a6 stays, since it mends the tests' own mistakes: ports that were released and taken again, counts that ignored a station's second request, a token that one replica had not yet heard of, and the timing of a poisonous frame.

**Test.** Each entry names its own.

**Cost.** Each entry has its own.
