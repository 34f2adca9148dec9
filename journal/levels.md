# Levels: when HQ may store what the last release would drop

## The problem

A replica of release 5 decodes HQ's state as JSON, and ignores the fields that it does not know. Its next snapshot lacks them.
For a harmless field that only brings back the old behaviour. For a limit on a token, or a line's number of views, it silently changes the answer.

## Options

| Option | Why not |
|---|---|
| Write format 3 from the first start of release 6 | The first upgraded leader would stop every old replica. No upgrade of one machine at a time, and no way back |
| Raise the format by itself once all replicas are upgraded | It takes away the way back from a fleet that uses nothing new |
| A command that finishes the upgrade | One more step to forget, and each new setting would still need its own check |
| **The first command that stores such a field raises the level** | Chosen |

Only the last was built. A rule calls `needLevel`, which puts the level in the change. The leader sees that, asks the replicas, and decides again with their answer.
So the rules stay free of I/O, and no command can forget the question once it has declared the need.

- **The replicas are asked outside the turn to propose.** Inside it, one silent replica would have delayed every rollback by the three seconds of the timeout.
- **Each answers with the name in its certificate.** Two addresses that lead to one upgraded machine would otherwise count as two.
- **The entry that raises the level has format 3 already.** A replica that is put back to release 5 between its answer and the commit stops, and drops nothing.
- **A restore cannot lower the level,** since it carries tokens and settings over from the state that it replaces.
- **A new fleet starts at level 1,** if all replicas answer. It has no release to go back to, and its first use of a new setting then does not need every replica.

`e2e/level_test.go` runs a real build of release 5 against the log, the other replicas and a backup. It refuses all three by name.

## What it costs

The raising command needs every replica, once. Going back ends with a command that is about something else, so its answer and the history say so.
A dry run shows the raise, but does not ask the replicas. If every disk of HQ and every plant's copy are lost, a backup of level 0 gives a fleet of level 0.

## What release 5's archive showed

Its test failed in 3 of 13 runs: 16 lost defects had become 15.91. The first guess was that a rename had changed a field that gob stores. But release 5's own build failed in 2 of its 8 runs.
A log of the tallies showed the cause. Both agents reported 570 parts and the same 570 labels, but one had a reject in its last batch where the other had a pass. HQ kept whichever it heard last.

A new archive or a margin would have hidden that. A further rank in `Tally.Fuller` could have made HQ ignore a recount or a proof. HQ now keeps, of two tallies that differ in nothing but their parts,
the one whose parts fit the labels better. Eight of eight runs then passed. Two tallies that fit equally well still replace each other.
