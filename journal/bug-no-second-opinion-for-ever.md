# After two boots were cut short, a candidate had no second opinion for good

**Found by.** A model that tested [the mend for crashed incumbents](bug-crashed-incumbent-is-dropped.md) on real processes.

**How it showed.** The nodes were killed twice while they loaded the good version. They then served the candidate with no comparison, and the rollout asked for labels for ever.

**Cause.** The stand-in gives no opinion until the lost version has had another try, and a version that seems to kill the node gets none.

**Fix.** At first the node waited for that try only after a failure that it had survived. That let the gate compare the candidate with the older version, so [we undid it](bug-stand-in-is-the-incumbent.md).
The version now has a try during a rollout too, as it has between rollouts, and the wave says what it waits for.

**Test.** `TestAStandInIsNotTheIncumbentOfAVersionThatHasKilledTheNode`.

**Cost.** A version that does kill the node does so once more, and the candidate is then compared with the older one.
