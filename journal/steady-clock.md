# Ids rest on a clock that never steps

## The problem

[Labels name their verdict](binding-labels.md), but which verdicts make one part still went by the agent's wall clock wherever two runs of nodes could not be compared.
A model that tested it found two faults. An agent whose clock was 11 minutes fast, and was set right around a restart of it and the node, took two parts for one.
And one of five random runs split a fresh part right after a step of 15 minutes.

The second was never run again, but its log fits the code's guess at whether a step lay between two views: the node of one view was 15 minutes slow, which looked exactly like the step.
`TestAStepThatEqualsANodesErrorSplitsNoPart` has that input.

## Options

| Option | Why not, or why |
|---|---|
| The agent's running time | It stands still while the agent is off, and the nodes judge on |
| A second table of boots' starts, on a clock of its own | The agents would merge two tables, and release 3 would drop one |
| Rebuild the index after a step | Hours, with no labels taken |
| **The sum of the steps** | Chosen. A step already moves every start, so a start less that sum is steady. It is one number in the history, and one byte for each verdict in the index |

The guess and each line's memory of its last step are deleted. The gate and labels with a rough time still get the plant's time.

A step while the agent is off is the usual kind, since time servers act at boot. Any boot that was dated before shows it: a node's that has run on, or one that the other agent has dated meanwhile.
So after its start an agent holds the first new boot back for up to 2 s. I first forgot that the other agent's starts must then be placed by a boot that has ended, since none has been heard yet.

## A step that shows late

A machine that has run on may be heard after those 2 s. The new boot's verdicts have then been counted a step away from the old ones: ten parts counted as twenty in `TestANodeThatIsHeardLateJoinsThePartsThatAStepHasSplit`.
Only the last option was built.

| Option | Why not, or why |
|---|---|
| Wait for every node | After a power cut, one dead node would stop the plant's counts |
| Move each misdated verdict to its right part | A wrong join may have overrun an id, dropped its labels and taught the line that ids wrap. Each would need an undo of its own |
| Rebuild the index | Exact, but it takes as long for a node that is 3 s late as for one that is a week late, and both agents may need it at once |
| **Go back to a snapshot of the index** | Chosen. Its files never change, so a snapshot is a folder of hard links. The replay is that of any restart, and covers only the time since |

The snapshot is taken only if a new boot comes first. It goes once the clock is checked, after a day, or if the disk is short. A later step then costs the rebuild, and gives the same answer.

Which starts a step should move was a guess too: all that this run of the agent had not heard. That is wrong once the agent has restarted again before the late node comes, since the new boot then passes for an old one.
So the history records each start's **era**, the boots that are known to share a clock. The other agent's eras count as evidence too: if it has two boots in one era, their distance is known, although the first has ended.

## What stays impossible

Take a plant in which every machine stops, and whose agent's clock is then 11 minutes on. The power may have been off for 11 minutes, or for a moment in which the clocks were set.
Every disk and message is the same. `TestAStepWhileTheWholePlantIsOffCountsAsTimeThatHasPassed` asserts the first reading.
