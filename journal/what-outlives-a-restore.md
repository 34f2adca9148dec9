# What outlives a restore

The code is `restore.go` and `ended.go` in `internal/hq/rollout`, and `internal/hq/trust.go`. [Histories](histories.md) has how plants' plans come back.

## The problem

A backup is older than the last revocation. Plants' plans give back rollbacks, their own tokens and their revoked machines, but no plan
names HQ's tokens, and a plant that was cut off or has lost its plan knows nothing newer. So a restore to empty disks let a dismissed
admin back in, and the manual only advised revoking again. `TestRestoreToEmptyDisksLetsNobodyBackIn` showed that, and also a plan that
revoked nobody and was signed with a retired key.

We had also assumed that the restoring replica is never behind the backup. With an old disk it is: its record of a replaced machine won,
so that `machine revoke` would have ended the wrong key, and a removed webhook came back (`TestAnOldDiskUndoesNothingInABackup`).

## The choice

Each replica adds every revoked token and key, and the plan key's number, to a file in its identity folder, which a restore needs anyway.
The file only grows. A restore or a forced start repeats what the new state lacks, in the same change, so nothing works even for a moment.

- **Not at every request.** On empty disks the first admin token must work, or nobody could restore.
- **The last admin token is spared**, since its successor may be in no backup. The restore says so.
- **Not rollbacks.** Every plan carries all of them, so any one plant gives them back.
- **Not the list of machines.** It would be written out again for each batch of enrolments. A machine that enrolled after the backup is
  therefore unknown until it calls.

Where the backup and the replica both have a record, the one that has been ended wins, whichever side it is on.

## Epochs

A restore jumped to the time in milliseconds, or to a million past the known epoch if that was higher. We took the million for a harmless margin.
The independent check restored twice within a minute, which put the epoch 16 minutes ahead of the clock, then wiped HQ and restored again:
the epoch fell from 1799123962017 to 1799122976448, and later ones were issued twice. A clock an hour slow did the same. No node's epoch
fell, because plants show their plans first, but a cut-off plant stamped a withdrawn version with epochs above its rollback's.

Now the margin is used only when the clock is not ahead of what is known, and the identity folder's file keeps the epoch too, in strides
of 500 so that ordinary changes cost no second sync. Either is enough. A smaller margin alone would have failed with a clock at 1970 and an old backup.

## Changes that race the restore

The restoring replica first read its own state, and then sent the result to the others. HQ went on acknowledging changes in between: for
two seconds if a replica was silent. Without a majority it also missed the end of its own log, which a disk learns late to be committed.
`TestChangesAcknowledgedDuringARestoreOutliveIt` lost a published version in this way.

| Option | Why not, or why |
|---|---|
| The restore as an ordinary entry | It needs a leader, so there would be two ways to restore. And it begins no new history, so an old disk's longer log could win over it. |
| An entry that seals the old log | A restore that died would leave HQ refusing rollbacks, and unsealing races the late invitation again. |
| Each replica refuses if its log has grown | Safe, but the leader leaves first, the next one appends an entry, and the rest refuse. |
| **Pause the replicas, then read their logs** | Chosen. |

A paused replica drops Raft's messages and proposes nothing, which Raft bears like any lost message. It joins the new history only within
that pause. Any commit in the old history needs one of the majority that joined, so it is in the best log that they reported. The pause ends
by itself after 15 s. Only the chosen option was built.

## A revoked token that forced a start

An empty replica knows only the first admin token, and spares it as the last one. So it asks the others, for one second. In one run of the suite on
a loaded machine, that revoked token started HQ by force. The run left no log, and reading found two ways, each of which a test now brings about:

- The other replica answered too late for the question, yet in time to be counted for the start.
- It answered from its log. A leader commits what the other two disks hold, so its own log can lack a revocation that it has applied.

A longer wait would only have made the first rarer. A forced start now checks the token against the very log that it starts from, as a restore
did already. Both also ask the identity folder, and so does a replica that answers the question.
