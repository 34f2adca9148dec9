# Scores that move, and what a load cannot see

## A changed runner

A version's files never change, but its runner, library and driver are installed by hand. A tester replaced a line's runner with one that halved every score, and restarted the nodes in turn.
Both then passed a defect unmarked under the same version. [Line mates compare their scores](mates-that-disagree.md), but they agreed again once both had restarted.
With a runner that changed only the promoted version, one line's counts withdrew that sound version in the whole fleet.

| Option | Why, or why not |
|---|---|
| Compare the runner's file or its stated version | A sound upgrade would mark every verdict, and a new driver changes neither |
| Scores recorded at publishing | The publisher's machine may have no runner, and kinds of PC differ |
| Keep a line mate's first scores for ever | A line of one has none, and a mended line mate could never be right again |
| **Each node keeps its own first scores on each model's files** | Chosen. It needs no message, and a sound upgrade changes nothing |

A moved version marks its verdicts. Every part on which it gave an opinion is left out of the gate, with all of that part's views, since the defect may have shown only in that one.
The scores are saved after the load and not before it ends, so a hung disk delays no rollback. A power cut in that moment only makes the next load the first.

We first sent each runner's stated version to HQ. A foreign runner can keep state between processes, so [its words stay in the plant](a-runners-words.md): HQ gets only `kestrel-onnx`'s, and the node logs the others.

**What it costs and misses.** After a wanted change of scores, somebody runs `node forget-scores` on each node. The warm-up's inputs are now a stored format, and a test pins them.
It sees nothing for a `random` model, for a change that spares the three inputs, or for a runner that was changed before the node first ran this release.

## Five checks that guessed

Each of these took silence for soundness. Each now asks for the fact, or refuses.

| What went wrong | The guess | Now | What it costs |
|---|---|---|---|
| A PyTorch model learned through a view, and passed defects | Operators' schemas and a list of names said what is a view | The runner runs each operator on the export's stand-ins, and asks which memory the result shares | The check of a 12-layer transformer takes 0.24 s, not 0.1 |
| A runner without numbers could give a part another's verdict | The warm-up showed how it reads | A candidate needs numbers | Such a runner must be updated before its next version |
| Under protocol 1, `index` on a small map passed everything | Few values are a row of classes | A candidate with `index` or `classes` needs protocol 2 | The same |
| A standby took a lost region for a further camera | The line mates' cameras went on, so this was another | Once a line mate has settled the sizes, only an acceptance or `frame` adds one | A second camera that starts later needs one acceptance |
| A line's one threshold turned on a class that its plant had set to `never` | The file meant one of two things | HQ refuses such a new model, and names the line | The override must name the class |

**PyTorch.** The plan was to object to any write that PyTorch counts and the graph does not explain. That alone failed twice. `unsafe_chunk` gives a view whose writes are not counted, so a model still learned unseen.
And a sound instance normalisation writes its statistics back unchanged, and drew an objection. Asking for shared memory finds all five new learning cases, all of which the old runner missed.
The count stays as a net for operators that cannot run on stand-ins. Reading it after each part was not built: a graph's writes do not depend on the part, only their values do.

**Frame sizes.** Without the guess, an acceptance could fail to help: the first camera's node learned its 100 frames again before the slow camera's node had had one. So an acceptance covers every node's own frames for five minutes.
With no end, a standby would learn a region that is lost months later. Remembering the sizes that a node had doubted was the other option, but a lost region is such a size too.

**Thresholds.** Writing the thresholds out by class at publishing was the other option. It gives the same folder a new digest, so the files of a withdrawn version could have come back under a new name.
[An earlier refusal](bugs/lines-threshold-undoes-a-plants-never.md) was undone because it stranded published versions. HQ knows those, so it spares any model that is the same on that line as one that it has.

## What a tester found

A model that had written none of this tried it on real processes.

| What broke | Why | Now |
|---|---|---|
| A version that was rolled out after the change passed defects unmarked, while status said that verdicts were marked. Once the change was undone, that version no longer loaded | Its first load was taken as right, although the version beside it had just moved | While a good version has moved, a first load counts as moved, and is not saved |
| HQ got a foreign runner's stated version and its scores | They were in the error of a refused candidate | HQ gets one fixed sentence, and the node logs the rest |
| A node that was off during an acceptance later learned a lost region, and passed defects unmarked. Release 5 marked them | Its five minutes began when it heard of the acceptance | They begin at the agents' last answer before it, so no two clocks are compared. A node that has had no such answer takes its line mates' sizes |
| A plant's `never` was still lost on a line, if the line's threshold had been published first | The second model was the same on that line, and so was spared | Only a model that itself turned the class on spares another. Release 5 did not note that, so a model of its own spares only one that leaves the plant's thresholds alone too |

**What held.** The ONNX example under a wrapper that scaled scores by 0.503: every verdict was marked, a minute of labels withdrew nothing, a rollback took 0.2 s, and undoing the change ended the marks.
`rollback --to` loaded an old version under a runner without numbers. The PyTorch runner objected to all 14 further models that learn, and to none of 9 sound ones.

**A second tester,** also a model, broke the mend for first loads with a restart. A one-slot line had moved scores, and a rollback took it to a version that it had not loaded since its upgrade. That was marked until the nodes restarted. It then passed defects unmarked, and was marked once the change was undone. A new product did the same.
The doubt was only in memory, and ended when the rolled-back version left the plan. We then saved such a first load as doubted, until its scores changed.

## First loads: a control instead of three guesses

By then the check had a case for each find, and each inferred from other loads that the runner had changed. Two holes were left. A runner that was replaced without a restart ran the next candidate unchecked, and the gate blamed the candidate.
And a node that came back with a changed runner, and first loaded a version that was new to it, passed defects unmarked.

| Option | Outcome |
|---|---|
| Record the runner's identity, and doubt every first load under another | It would cancel a rollout after each sound upgrade, even of the C library. It also misses the known test, whose runner changes its scores and no file, as a kernel driver or an imported script does |
| Always load an earlier version first, as a control | It sees both, but doubles the load that a rollback or a changeover waits for |
| **Both** | Chosen. The identity says when a control is needed, and the control says whether the change matters |

The identity is the program's path, and the size and time of each file whose code the process has mapped after its warm-up. Hashing PyTorch's libraries would take seconds at each load.
A candidate always gets a control, since nothing urgent waits for it. Another first load gets one only after a start or a changed file, for at most 30 s. With no earlier version on the disk, the recorded identity decides, and an unknown one marks the verdicts.

**Cost.** A candidate's first load on a node takes one more load, which a one-slot node spends out of service. Simulated models have no runner, so the lab's figures do not show this.
A doubted version no longer becomes trusted because its scores change, since a second wrong runner would do that too. If no file shows the change and the moved version has been deleted, it takes `forget-scores`.
