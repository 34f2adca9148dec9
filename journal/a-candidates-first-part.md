# A candidate that dies on its first part

**Problem.** A node whose model dies on a part warns its mates, and the last free node then refuses that part. A candidate that had judged nothing was exempt, since it might die on every frame, and each such death would cost a sound part.
In one run of `lab chaos --seed 2` the poisonous frame was a candidate's very first part. No mate was warned, and the line stopped for 0.3 s.

At the moment of the death the two cases look alike to a node with one slot, so any rule that decides then is wrong in one of them. Each row is a line of two nodes, on real processes unless it says otherwise.

| Rule | A poisonous first part | A candidate that dies on every frame, on one slot |
|---|---|---|
| Exempt it, as before | The line stops for one load | No part lost |
| Always warn | The line goes on | One part lost when it is tried |
| Warn only if the other version died too. Not built | A line with one slot still stops | No part lost |
| Warn, but ask for one free mate and not two. Not built | The line goes on | A line of two still loses the part |
| **Always warn, and end a candidate's load with a frame that the serving version has judged** | The line goes on | The load fails, and no part is lost |

The last rule asks the question earlier, with a frame that is known to be harmless. It costs a copy of one frame for each model name in use, made once between two loads, and one more inference in a candidate's load.
A candidate that has judged that frame also counts as proven, so a poisonous first part no longer makes it a failure.

A node that has judged nothing since it started has no such frame. Its candidate's death then costs what any crash on a part costs: on a line of two or three, that part, unless the node's other version scores it. We prefer that to a line that stops.

**A second hole,** found by reading the same condition. A second opinion's death warned nobody, even that of the fallback, which gives the verdict when the candidate cannot read the frame. One frame then took the fallback of every node. Now only a shadow is exempt.

**A wrong step.** The first version dropped the frame whenever its name stopped serving, which a node with one slot does just before the load. Its test passed all the same, because the old version was back
before the station gave the part up. The test's model now takes 2 s to load.

**Another.** Each frame was at first used once, and then dropped. A model that had written none of the code saw, by reading, that on a line in a break a second load had no frame, and so passed. A frame now stays until the next part replaces it.

**Tests.** `TestAPoisonousFrameThatIsACandidatesFirstPartSparesTheLastNode` fails under the first row, and `TestACandidateThatDiesOnEveryFrameFailsItsLoadAndCostsNoPart` under the second.
