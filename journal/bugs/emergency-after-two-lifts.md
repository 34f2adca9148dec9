# An emergency after two lifts was suspected to pass with no labels, or to do nothing

**Found by.** A model, from a script of the tracker. A model then refuted it on real processes.

**How it showed.** In the script, the emergency answered "already done" while two plants served the old version.

**Cause.** The script's nodes ignore the hold of a promoted version. They still served it after the lifts, so HQ recorded their return, and only then did the script move them back.

**What real processes do.** In a freeze and with no labels, v2 was promoted in two plants, held in both, and lifted. A third plant had never had it. Each case ran once.

| The emergency's file | Result |
|---|---|
| The first file again | Both plants return, and again after two more holds and lifts. A further repeat changes nothing |
| The same, with one hold left standing | Only the lifted plant returns |
| One wave for all | The third plant serves as a canary, and the wave waits for its labels |
| A wave for each plant, or the default waves | Both return. The third keeps v1, and the rollout waits for its labels |

So it passes with no labels only where a line had taken the version and its hold was lifted. Such a line would return at the end of the freeze anyway. If the version still passes the old one's rejects, it is held again within seconds.

**Fix.** None is needed.

**Test.** `TestAnEmergencyReturnsALineToAVersionThatWasLiftedAfterItsPromotion`.

**Cost.** None.
