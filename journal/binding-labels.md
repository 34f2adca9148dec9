# A label is bound once, and no clock orders labels

## The problem

Release 3 stored a label as its sender gave it, with some readings of wall clocks, and worked out its part again whenever a record or a copy came.
It knew a label only by a key in the index, and the index forgets its oldest keys beyond 20 GiB. The largest plant gets there after 3.4 days.

Two trials with disks of 1.9 GiB, on which the index is cut to 256 MiB, showed what follows:

- A replaced agent copied 1,000 labels long before their ten million records. They waited in the index, which dropped them. None was joined, and 100 of 100 opposite labels overruled them.
- With three million labels, each agent took the other's old labels for news and appended them again. The log grew 3.15 times, until both disks were full.

Seven known issues had the other half of the cause: a wrong clock dropped a label, gave it to a later part, or let the later of two labels stand.
Each earlier fix had added one more comparison of clocks ([one rule for ids](one-rule-for-ids.md), [fixes that bred bugs](fixes-that-bred-bugs.md)).

## The design

The code guessed three facts that it could have recorded.

| The guess | The fact |
|---|---|
| Have I seen this label? | Each entry has an origin, which is random for each run of an agent, and a number. The checkpoint has the numbers as ranges, a few bytes for each run |
| Which part is it for? | The entry has its verdict's own time, compared only for equality. If the record comes later, so does a binding, which is an entry too |
| Which came first? | The entry names the labels of its id that its agent had, by the latest number of each origin |

A part's result is then a pure function of a set of entries, and both agents have the same set.

## Choices, and what I tried first

**The verdict's time names the record.** I first wanted the node, boot, block and place. But the queue, a trace and release 3's own labels already name a verdict by
its id and its millisecond, so that key needs no new field anywhere. The price: the index must keep every view of a part, not only their sum.

**Entries stay JSON lists of labels, with more fields.** My first sketch was a numbered block like those of records, with one header for 256 labels. Nodes and agents of
release 3 hold second copies during an upgrade, and they decode and encode each label. They could not have carried a block, and going back would have needed a converter.
As it is, they only drop the new fields. What comes back without a number is treated as a label of release 3, known by its wording, and gives way to the whole entry when that comes.

**Numbers alone do not cure the replaced agent.** Its labels still waited in an index that forgets. Options:

| Option | Why not, or why |
|---|---|
| Copy labels no further than their records | The second copy of a new label skips the queue, hours ahead of its record. A rebuild would need the same order, so each entry would need a local stamp |
| Replay the labels after the copy | The oldest parts are gone from the index by then, and the agent takes labels blind meanwhile |
| Cut the records to what the index holds | Loses traces to save a join |
| **Never drop a label's key early** | Chosen. The index has a second kind of table, which only the retention ends. Labels are never cut from the log either, so it is the same promise. A copy and a rebuild take the labels first |

A new agent also turns the nodes away while it copies a backlog from the other. Their newest records would else come first, and be the first that a full index forgets.

**Either agent may bind.** The plan was that only the agent that took a label binds it. But then a lost agent takes the join of its last labels along, although they were acknowledged on two disks.
So the entry has all that a binding needs: the uptimes of the line's nodes and of the agent when it was taken. Two bindings of one label have a fixed order, in which the taker's comes first.

**A binding can be ended, though never moved.** The plan accepted that a bare id binds to the earlier part if ids repeat for the first time on a silent node. Release 3 got that case right,
and two tests say so. With uptimes it needs no clock: if a second part turns out to have been judged before the label, one more entry says that the label is ambiguous.

**The agent asks the nodes before it answers.** Release 3 spared a label that was merely ahead of its record the round trip. Now nearly every label is bound in its first entry, `unmatched` in the answer
is true, and bindings are left for silent nodes. The cost is one call to each of the line's nodes for such a batch.

**Version vectors, not lists of names or counts.** A count of corrections lets the agent that took two overrule the one that took a later one. A list of all replaced labels grows with each
correction, and a lab may send one every day. An agent's later label always knows its earlier ones, so the latest number of each origin says the same.

**A late copy knows more than its sender did.** Monday's correction may reach the second agent after Tuesday's, and would name it as replaced. So one correction replaces another only if
*every* copy of it came after. If the copies disagree, the part is disputed.

**An id that overruns is split.** Release 3 kept its first laps as one part and refused all labels. If an exact time is to name one verdict, the label must not count against the sum of three laps.
So each verdict becomes a part. The count of parts is now exact too: 410 in the test that had 210.

**Carriers are no counter.** A line that only reuses its ids was taken for a counter once it gained cameras, since only an unknown id ended the count of surplus views. But its ids rest and begin new parts between
those views, which a counter's never do, so any new part now ends the count. I did not let such a part raise the usual number of views: a counter that paused every three laps would teach the line ever more.

**The upgrade rebuilds the index,** since old values lack the views. The log of labels is not rewritten. A label of release 3 with its verdict's time needs nothing, and any other gets
a binding by release 3's own rules, which `join/legacy.go` keeps for that alone.

## Measured

**The migration.** Release 3's own join made 3,000 seeded histories with two agents, reused ids, lost records, delays, and clocks wrong by up to 30 hours: 127,139 stored labels on 68,559 parts.
The new code read those logs. At first 83 parts differed, all because I had let either clock date an id's first part, where release 3 asked only the node's. Now every part has what release 3
gives it after a rebuild. On 201 of them release 3's running index differed from its own rebuild: bare ids on lines that reuse them, under wrong clocks.

**The two trials.** The replaced agent now joins 1,000 of 1,000 labels, and 100 of 100 stand against an opposite one. The numbers did not do that: the kept tables did.
With three million labels, the old agent's log stays 1.00 times as large, the copy ends after 100 s, and both agents take new labels.

**An upgrade on processes,** with release 3's own program, two agents and two nodes. Between 11 checks, either agent got rounds of 60 labels, corrections and late copies. The stages included each agent alone
with copies from old nodes, and each release on an empty disk beside the other. At every check each running agent upheld each label against its opposite, 330 in the end.
So they did after both had gone back to release 3, with only the index moved aside.

**The code grew** by about 950 lines, of which 100 are release 3's rules for its own labels. The matching by clocks was shorter than the record of facts that replaces it.

**The cost,** from `BenchmarkCount/serial` and `BenchmarkLabels`. These are single runs on a busy machine, so only the bytes are exact.

| | Release 3 | Now |
|---|---|---|
| CPU for a record | 3.9 µs | 5.4 µs |
| Index for a part | 36 bytes | 44 bytes |
| CPU for a label, with its sender and second copy | 37 µs | 57 µs |
| Log for a label | 113 bytes | 176 bytes |
| Index for a labelled part | 100 bytes | 149 bytes |

The 8 bytes are the verdict's run and uptime, which let the other agent bind. At 2,000 parts a second, the records take 1% of a core.

**Second thoughts,** from reading the finished code. A label that waited for a silent node was tried again with every shipment, and now waits in a list of its own. A batch with
100,000 corrections for one unknown id would have held the ledger for minutes, and is now refused after 128. And release 3 counted some labels twice, so that a reference would have ignored their first correction.

**What the fault test found.** `TestTracesAndLabelsUnderRandomFaults` failed under load: a label whose record was lost no longer made an opposite one `contradicted`. I had let a waiting bare id
stand only against labels that provably came within ten minutes, since it may be mistyped. After restarts nothing is provable. Now the sender hears `contradicted`, as before, and the label is
stored all the same. If both are bound, the first stands, and if the first was mistyped, the second counts. The test is unchanged.

**A virtual machine that is put back with its memory** keeps its origin, and gives its numbers again until its first pull. A test on real ledgers showed two losses: each agent dropped the other's entry
with the same number, and the labels that nodes held were never fetched again, since the agent took over the position that its own lost receipt had given. Options:

| Option | Why not, or why |
|---|---|
| A new origin for each batch | The ranges of numbers would grow by one for each batch, for good |
| Notice the pause | A restored boot clock shows none, and the first label can come before any other machine is heard |
| Let the wording decide what is new | That is release 3's rule, by which an entry that the index has forgotten goes to and fro |
| **One more key for each entry's ID** | Chosen. An ID that the index knows under another wording is a second entry. One that it does not know at all has expired |

So both entries are kept. A shipment now says where its labels begin, too. To keep their order, an agent asks the other for its own highest number before each batch, and answers 503 until it has caught up.
An agent that is alone cannot ask, so it gives a batch with a correction an origin of its own. A correction from the time that was undone then disputes that one, as between agents that are apart,
where its higher number would have replaced it. That costs one range for each such batch, and is too dear for first labels. Two of those that were each bound when taken
are instead ordered by what they name, also within one origin, and so dispute each other. It was not tried on real virtual machines.

**Release 3's bare ids move.** At first the migration bound them once, and took the binding back if a better part came, which left the label on none where release 3 had moved it.
Now a further binding prevails if its verdict is nearer to the label. That order is in the entries alone, so agents with different records cannot move a label to and fro, as they could with a count of moves.

**What a tester found.** A model that had not written the code tried it on processes, and found five faults.

| Fault | Cause | Fix |
|---|---|---|
| With both agents upgraded and the nodes not, a correction became disputed by the one that it had replaced | Its agent had only the stripped copy, and named that. The whole entry then took the copy's place | The copy's name counts for the entry too |
| An acknowledged label was lost if a bare id had come too early, and came again while the node was silent | I took two waiting bare ids within ten minutes for one label, although only the second could be bound | They are one only within 5 s, or if all of the line's nodes and the other agent have just shown that no part lies between |
| A dispute showed nowhere on a line with no rollout, and a further label got a plain "saved" | Disputes used the gate's queue, which has only parts on trial | They have a list of their own, and show in `find` and in the answer |
| After an agent's clock was set right and its index rebuilt, a part with views on two nodes became two, and the agents differed | Views are grouped by when their boots began on the agent's clock. A step dated only the running boots anew, and a copy kept the other agent's clock | A step moves the starts of all boots, and a copy is moved by the agents' difference |
| An agent whose clock was 11 minutes fast took an id's next part for a view of the first, and dropped its label as contradicted | The index keeps the times that it has, and allowed for a step only for ten minutes | Two verdicts are compared by their uptimes, if they are of one run or of two that the agent has heard |

The last two are older than this design, and show that wall clocks still had a say in what a part is. [A steady clock](steady-clock.md) has since ended that.

**The tests bite.** Each of five mutants fails a test: labels in ordinary tables, no check of the numbers, only the last copy of a correction deciding, order by clocks, and every verdict counting as earlier.
The seeded test of the rules also passed 8,000 seeds.

## What comes next

Sealed files of records can name a verdict by id and time as the index does, and the entries' numbers let a new agent copy labels in any order. With several models on a line, a label that names
none needs one binding for each track: `Binds` then gains the track, and `join.Line` becomes one for each track.

## What stays impossible

- **A bare id on a line that looks like a counter.** A first tray of 100 parts through four cameras, and a counter of 100 in its fourth lap, give the same records. One rule must serve both,
  and a label on the wrong one of four parts is worse than a refusal that names the remedy. `TestAFirstTrayThroughFourCamerasTakesItsLabels` asserts both halves.
- **The order of labels at agents that are apart.** Swap which was sent first, and shift one clock to match: both agents have stored the same bytes. So the part is disputed.
- **A run that nobody heard.** A node boots and judges while no agent hears it, the label comes, and the node boots again before it has shipped. Its records have uptimes of a run
  that no other clock has met. The same records would result if the part had been judged after the label, so the label stays unmatched.
