# One rule for ids

## The problem

An id was one part for 30 minutes, unless its outcomes differed after a minute, and labels were matched by windows of the node's clock. Only the first
view of a part counted, so a model that missed half the defects in the second view passed. A 16-bit counter at 40 parts a second comes round in 27
minutes, and lost its parts. The manual needed a riddle to say which of two labels stood.

## The rule

All verdicts for an id on a line are views of one part, until the id has rested for ten minutes. A label is for its id's only part, or else must give its time.

| Rest | For | Against |
|---|---|---|
| One minute | A four-digit counter works, and no two parts are ever merged | Cameras a few minutes apart on one line make every id a reused one, and all labels are refused |
| **Ten minutes** | Those cameras, retries and quick rework are one part. A label may still be ten minutes out, and 27-minute laps stay apart | A faster counter merges parts |
| 30 minutes, as before | No change for users | The 16-bit counter fails |

Only ten minutes was built. Measuring from the id's last use, and not its first, makes a breach visible: a counter that is too fast never rests, so its
"part" outgrows ten minutes. It then gives its labels back, its later verdicts count as parts without ids, and 30 of those in an hour raise an alarm.

## Finding a fast counter sooner

At first that was all. So for ten minutes after every pause, such a line's labels counted for merged parts, which are rejected if any of their laps was. That raises
both recall and false rejects. And HQ kept the labels that were taken back, since only new labels filled a batch.

In its second lap a counter cannot be told from a tray of parts at a second camera. But cameras give every part the same number of views while new ids keep coming,
and a counter brings no new id. So 30 verdicts that give their parts over two views more than usual, with no unknown id in between, mark the line. It stays marked across pauses,
until an unknown id comes. In a lab, 256 ids at about 45 parts a second on two nodes raised the alarm after 1,300 parts and 29 s; the limit of 64 views would take 16,400 parts.

The price: the first tray that a line ever sends through four or more cameras, one camera at a time, can lose its labels and raise the alarm. And labels still count for merged parts in a line's very first laps.
Two other signs were weighed, and not built. Opposite labels for one part need most parts labelled. A view that follows its part's label is normal where labels are quick.

## Decisions within it

- **The gate is told each change as a before and an after.** The other way is to hold a part back until its views are in, which needs a timer, and does
  nothing for a correction.
- **Versions are compared only on views that both saw.** Otherwise a view whose second opinion was skipped would count for one side alone.
- **Time between views is the agent's, from the node's uptime.** So a step of a node's clock makes no second part. A step of the agent's clock shows as a
  change in when a running boot began, and is allowed for during the next ten minutes. We rejected "the same part if either clock says so": a node without a battery starts each day at the same time, with the same ids.
- **A label without a time, for a part over ten minutes old, first fetches the line's records.** Otherwise the first labels after a counter's first wrap went to the lap before, for good.
  If a node is silent, the label is stored without its part's time, so that a later record of its id takes it back.
- **A correction is dated after the label that it replaces,** whatever the clock says, so all agents agree on the latest in any order of arrival.
- **A class is ignored where the fleet file lists none, and refused where it lists others.** A typing error must not quietly weaken a class's test, and a lab
  that always sent a field of that name must not lose its labels.
- **The queue keeps each line's newest 250 parts of each kind.** Scanning four hours of the largest plant's records for each call would read 23 million.
