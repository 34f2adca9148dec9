# A restore writes newer edits again

## The problem

An edit replaces only those that its agent had. So a correction or a mapping that was made on an empty disk [conflicted with the older one](bugs/restore-disputes-newer-edits.md) that `plant restore` brought back.

## Options

| Option | Outcome |
|---|---|
| A new rule of order: an edit follows all that is older than its disk | Weighed. Both agents, and release 5, would have to share it |
| Write each live correction once more | Weighed. Which one is live depends on the part, and the restore has no index. An id may name several parts |
| **Copy every newer correction of the id, as having had the backup's** | Built. The copies name each other as the originals do, so no index is needed |

A copy's number is worked out from the original's and from what it replaces. So both agents can be restored, and either twice, and they write the same entries. A list of labels shows a copy and its original as one.
A correction whose key the backup has is a late retry, and is not copied. Mappings get one new edit each, in the same way.

## Which edits are newer

We first meant to take every edit that the backup lacks. But an agent that died with an uncopied edit has one too, and it would then undo what people have said since. A disk that shares nothing with the backup is no proof either, since nodes hand labels back.
So the edit must also be dated no earlier than the backup's for that id or header. If a clock is wrong and the dates say otherwise, the two conflict as before, which a person is told.

Two opposite *first* labels stay disputed. Neither was meant to replace the other.

## A test that could not pass

`TestARestoreDisputesNoNewerCorrection` still failed with the fix. It looked for one defect in the agent's counts, which show labels only in tens. It now asks the index, with the same input, and fails without the fix.

## What a tester found

A second model restored real agents, each in turn and one twice, with and without the nodes' records. Newer corrections and a newer mapping stayed in force, and a correction between the two restores was not undone.

A late retry of one of the backup's corrections made the restore think that the disk had had that correction all along, so a newer one was disputed. We had expected the fix to need copies that name the retry. It was enough to ask whether the disk has the backup's own entry, and not only its key.

One case still ends in a dispute. The restore cannot write again what the other agent takes while this one is stopped. No label is lost and none counts wrongly: the queue shows the part, and a further correction ends it.
We weighed copying such corrections as they are pulled. A third correction, taken before its agent has the copy, would then be disputed by that copy. Only a rule of order that both agents share would cover it, and that rule would rest on their clocks.
