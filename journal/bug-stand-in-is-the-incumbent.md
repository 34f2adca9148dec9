# A candidate was compared with a stand-in, and a worse model promoted

**Found by** a model that tested [an earlier fix](bug-crashed-incumbent-is-dropped.md) on real processes. The owner of the area, a model too, found the other ways below by reading.

**How it showed.** The runner of the good v2 crashed for the second time, and a wave of v3 began while it rested. The gate compared v3 with v1, and promoted it although it was worse than v2.

**Cause.** Records do not tell the gate which version was the incumbent, so only the node can keep a stand-in out. It did so for one failure, so that a version which keeps crashing
would not hold up its own fix, and counted failures from long before. It also compared with a stand-in:

- as the old half of a split line;
- for the rest of a rollout, once a suspension of v2 had given the slot to v1.

**Fix.** One function, `lackedIncumbent`, in the place of `failedOnce`. It names a newer good version that has worked on the node and has not proven hopeless. The node then gives no comparison,
starts no candidate, and reports `no_incumbent`, for which HQ holds the wave. That version's rest is cut to a minute, so the wait ends by itself. A version is hopeless if its tries fail to load it, if it has killed the node,
if it has crashed three times in a row soon after its load, or if the node gave it up for failing on parts. These facts are saved with the strikes. The last had been in memory only, and outlived a later load.

**Tests.** Those in `node/swap/incumbent_test.go`, `TestANodeWithoutItsIncumbentHoldsItsWaveAlsoIfItIsNotRequired`, and the simulation's "no candidate is compared with a stand-in", with its mutant.

**Cost.** Each crash of the incumbent, on any node of a wave, holds that wave for a minute. A node that serves the candidate already marks no disagreement in that minute. During a rollout, a version that crashes
less often than once a minute is reloaded without ever longer rests. An agent of release 2 drops the cause, so only required nodes hold the wave there.

## Our first fix bred four bugs

It never compared with a stand-in if the good version had loaded anywhere on the line, and called a person. A model that tested it on real processes needed minutes:

- On a line where v2 crashes on every part, v3 got no second opinion. A blind v3 passed over 400 defects unmarked in a minute, with no tripwire.
- Only required nodes held the wave, so a v3 with a recall of 0.8 on such a line was promoted.
- A version that a plant had loaded only in shadow, and whose promotion it had missed, counted as its own. A shadow wave made it serve that in a freeze.
- A line's last node loaded, as its incumbent, a version that had killed it twice, and the line stopped.

The stand-in's opinion had a second job: it guards the candidate's verdicts. So the wait must be short, and where the good version does not work, the older one is the right measure.
Our next draft knew a hopeless version by a crash with its first part in hand. The tester's model crashes otherwise, and the wave waited for ever. The rule now counts early failures of any kind.

**Weighed, and not built.** To report `refused` would make `plant allow-stop` and the alert for refused swaps apply to a wait that they cannot end.
To keep a node with a hopeless version out of the trial leaves its line untested if the station asks only that node.
