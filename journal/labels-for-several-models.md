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
