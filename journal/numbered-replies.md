# Numbered replies, without breaking a runner

## The problem

A runner's replies had no numbers. The node kept it in step by sending a part's length first, and checking for silence once that was read. A runner that read the
part, and only then repeated its last reply, gave that part the verdict of the one before. With protocol 1, which has no shapes, a plane for each class was read as rows.
Which versions were checked at a load depended on their age, through a list in the plan and two environment variables.

## Options

| Option | Result |
|---|---|
| One new protocol, with numbers and shapes | The first design, and about 250 lines less. Every runner that a user has written stops at the upgrade, and with it each line that has one. It gains those users nothing unless their runner has this bug. Not built |
| Check for silence after the reply, and not before the next part | All inputs of a model have one length, so the node can send the next length at once. When the runner has read that, it has written all that it will for this part. This ends the bug for any runner that follows release 3's manual, at the same cost of one wake-up. It cannot help a runner that reads ahead on a thread, nor macOS |
| **Both: the node offers numbers, and a runner that does not take them gets that check** | Chosen. The manual teaches numbers, and kestrel's runners take them, which also spares them the node's polling |

`TestAnExtraReplyIsNoPartsVerdict` runs five faults with and without numbers. The check without numbers can go when release 3's runners need no longer run.

## Checks at a load

The answer to a load may now carry an objection. It refuses a candidate, and marks every verdict of any other version, so no check depends on a version's age.
A model of several classes is asked for its shape first, where it used to be loaded twice. Only a runner of protocol 1 gets a second load, and an objection if its reply has more than one row.

The PyTorch runner used to guess whether a random operator was meant. It was wrong both ways: added noise passed, and a mask on purpose was refused. Now every draw counts, unless `model.json` says `"random": true`.

## A `model.json` that contradicts its file

Models that did so passed 20 of 20 defects in a model's trials: softmax twice, an end-to-end detector read as YOLOv5, and classes in another order than the file's. Publishing now reads the
graph's last operators and its metadata. A load makes the same check, but a first draft would have marked every part of a working line whose thresholds were tuned with the
fault in place. So a load objects only where verdicts change: a threshold outside the scores' range, or misplaced classes with different thresholds.

## 8-bit models

Without VNNI, ONNX Runtime's 8-bit sums saturate. The example's v1, quantised, scored one defect 0.84 on one node and 0.40 on an emulated Haswell. `session.x64quantprecision` gives 0.84 on both.
Having line mates compare their scores on the warm-up's input was considered and not built. Noise need not show a difference, a GPU needs a tolerance that nothing gives,
and two nodes that differ cannot tell which is right.
