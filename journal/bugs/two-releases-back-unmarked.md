# Runners that were killed twice left a node two releases back, unmarked

A model found it on processes. After the second kill the node's release and its fallback both rest, and the release before those judged for a minute, unmarked.

| Option | Result |
|---|---|
| Excuse a second crash too | *Argued.* Excusing the first had only moved the fault from one kill to two |
| Never fall further than the baseline | *Argued.* If the two newest really crash, the line stops although a version that works is on its disk |
| Mark every stand-in | *Argued.* The baseline is the last-known-good of the promise, and a head that fails on every node would send all parts to re-inspection |
| **Mark a release that is older than the baseline of the node's own** | Chosen. It holds for any number of kills, and for failed loads |

The rule goes by the newest release that the node has served, and not by the line's head. A node that has only lagged, as in a cut, is on its own last-known-good and marks nothing.

Status at first said only that a load had failed, and nothing of the marks. A new cause would have hidden `load_failed`, by which HQ judges a candidate. So the node reports the impairment `stand_in` beside its cause, as it does on a last resort.

`TestRunnersThatAreAllKilledTwiceLeaveNoNodeTwoReleasesBackUnmarked`.
