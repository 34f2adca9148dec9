# One part, and a share of it for each model

## The problem

A line may have a model at each station, and others for other products. The gate needs each model's own counts, but a lab labels parts, and mostly does not know which camera should have seen a defect.

## A part stays one part

I had planned a join for each track, with one binding of a whole-part label to each. But the label can come before the part has reached its last station, so bindings would go on
being made for ever, a bare id could be one part on one track and two on another, and each label would need a look-up for every name that the line lists.

So the join is unchanged: verdicts carry their model's name, and a label is bound once. Each model's **share** is a pure function of the part, and the gate is told when a share changes.
An idle track has no key in the index at all. The price is that a part must pass all its stations within ten minutes, as it always had to pass all its cameras.
The rule that tells a counter from further cameras now counts each model's views alone, or a first tray through four models would have passed for a counter.

| Question | Answer |
|---|---|
| Can the agent find a record's model from its version? | No. A rebuild meets versions that the plan has dropped, and a wiped agent has records before a plan. The name follows the block's records, a byte for each, and only if one is not the default |
| Whose is a class? | The fleet file says, and the agent writes that into the label's entry. Read from the plan at each count, a change of the file would make the gate take back counts that it never had |
| Which stands, a label on the part or one on a model? | The one that names the model, in any order. "The first stands" would let a defect somewhere on the part keep out the answer that the queue then asks for |
| What if a sender already has a field `model`? | A line that lists no models ignores it |

## What a tester found

A model that had not written the code tried it on processes.

| Fault | Cause | Fix |
|---|---|---|
| A part's second defect, of another model's class, was acknowledged and not stored | A part had one class, so it passed for a repeat | A label that gives a further model its defect is news, in a file too |
| A model's label came back after a second correction of the part | Only the standing correction was compared with it | Any correction that speaks of the model ends its earlier labels for good |
| A rebuild made a good image a defective reference for good | It met one model's verdict first, and that finding tied with the true one | A finding that knows of other models counts one more |
| A dispute over the part stayed after each model's second look | `find` asked only the labels on the part | It is one only while some model's share is disputed |

## When a label is an escape

The line's watch cannot take a label back, and gave other models' verdicts 9 s. With a node cut off for longer, 50 defects that it had rejected counted as escapes of the model that passed them, and raised an alarm.
A line with one model and several cameras had the same fault, with no wait at all. Only the last option was built.

| Option | Why not, or why |
|---|---|
| A longer wait | A cut has no bound |
| Count at once, and undo | The false alarm stands for the whole cut |
| Wait until every node of the line has answered | Never wrong, but one dead node blinds the watch for days |
| Wait until every listed model has judged the part | A line lists other products' models too, which never will |
| **Wait for the nodes only if the part has fewer views than usual** | Chosen. A dead node's stations turn to its mates, so their parts have all their views. Only a node that judges unheard takes views away |

Good labels wait as defective ones do, or the end of a cut would bring a batch of only defects. The usual number is a fading mean over a hundred labelled parts, since a maximum would keep one retry for good.

One case cannot be told. A part has the two views that all parts have had, both passes, and a node is silent. Either that node is dead and the defect has escaped, or a third station has just begun to send only to it, and has rejected the part.
The agent has the same records. It takes the first reading, which `TestEscapesWithTheirUsualViewsCountWhileANodeIsSilent` asserts.

## Smaller faults

| Fault | Fix |
|---|---|
| Seven models with ten views each overran an id's 64 | The bound is for each model, as the rule for counters already was |
| A column `top result` gave labels on whole parts, so one camera's OK made another's true reject a false one | The importer asks if the column's name has a word of a model's. It does not take that model unasked: `final result` need not be about a model `final` |
| A rebuild met one model's verdict first, and collected the image of a defect that then proved to be nobody's | Such a part is wanted no longer, and a defect's image waits 3 s for other models' verdicts |

## What idle tracks cost

`BenchmarkIdleTracks` has 25 lines of 100 names with two releases each. These are single runs on a busy machine.

| | Each second | A checkpoint |
|---|---|---|
| One watch for the plant | 179 ms | 190 s |
| A watch for each model that has had a part | 2.4 ms | under 1 s |

The one watch made an entry for every release that it was asked about, and each checkpoint listed all releases again for each entry. I had expected only the first column.
A model that has had no part or label for a minute is asked again once a minute, or when the plan or an order changes. Its counts still go into each checkpoint and report.

## References

A track is a line of its own in the catalog, named `l01@NAME`. So the stored format, the pages and the API needed no new field, and an agent of release 3 refuses the name where it would have ignored a parameter,
and imported into the wrong set.
