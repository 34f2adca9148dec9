# What outlives a restore

The code is `internal/rollout/restore_over.go` and `internal/hq/trust.go`.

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
