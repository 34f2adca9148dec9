# Pages that said less than was known

## The problem

Models tried both control rooms in a browser as their users would, and listed ten wrong answers and some twenty dead ends. Most were slips. Four needed a decision.

## A rollback without a majority

The order suspended the version at once, but the form's answer was an error page, "This may or may not have been done", which stayed after HQ was back. The history had only the time of the commit, 40 s later in the trial,
so the report claimed containment "within 12s of the decision", and a second person's order was recorded nowhere.

| Option | Why not |
|---|---|
| Reword the error page | It cannot be live, since reloading it sends the form again. No other page would show the suspension |
| Date the entry by the order | An entry's time is part of its mark, and is the leader's. Entries would also go out of order |
| An entry for each order | Orders are settled as soon as the first is committed, and every ordinary rollback would get two entries |
| **The replica's standing orders are a live page, and the rollback's entry lists those that the leader holds** | |

The form now leads to the rollback's own address, which shows the suspension while an order stands and the countdown afterwards. An ordinary rollback also has an order, milliseconds old, so a person's own order counts only from 2 s.
A replica that was cut off from the new majority used to drop its order as soon as it learnt of the withdrawal, so that order was in no history. It now goes on reporting a settled order until the history has it, and the leader adds a note.
The history itself is the acknowledgement. At first such orders moved to a second list, which was in memory only, so a crash forgot them, and so did a look with a state from just before the commit.
There is now one list, all of it on the disk, and only the save drops from it.

A model that had written none of the code showed on processes that the commonest late order got no note: a person who gets exit 3 from a cut replica tries again elsewhere, and the rollback is then their own.
Such an order is now noted if it is another request, and 2 s older. The report counts from the earliest order, noted late or not.

## Going back in the queue

The queue's address meant "the next part", so Back showed a third part under the notice for the first, with live buttons. A link to undo the last label would have mended half of that. Each part now has its own address, to which the queue redirects.
A part that waits no longer comes with buttons that send a correction. It still shows no label, so an address cannot give a first label away to the second inspector.

## Labels that fit no part after a crash

A killed node loses the records in its memory, their labels fit no part, and status said "check the ids" for a day. A bare id cannot be tied to a gap, so nothing can say which labels those are.
Muting the warning for a day after any crash would hide a sender with wrong ids. Each crash of the last two days excuses 400 unmatched labels instead, ten seconds of a line at 40 parts a second. Wrong ids soon pass that, and each batch's answer still counts them all.
After a power cut of 200 nodes that is 80,000, so for two days only the answers tell.

## The file of a rollout that has ended

Starting again after Cancel meant typing the waves again. Building the file from the public view would have dropped `require` and the cap on marked parts in silence. It is written from the stored rollout, and a test reads it back.

## Two counts of defects in one report

A report on a version that references had withdrawn gave 44 misses in its table and 22 in its sentence. References now only hold a version, and that sentence is gone: with 300 master images on each of two lines, reason and table both said 104.
A withdrawal by labels still had 404 defects in its reason and 435 in its plot. Our first guess was that they were taken at different moments. They are not: 31 defects were passed by both versions, which the paired test leaves out and a recall must not.
Both figures are right, so the report says which is which.
