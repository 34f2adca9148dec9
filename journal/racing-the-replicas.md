# Sending every call to all replicas

The code is `internal/api/race.go`, and `route.go` and `commit.go` in `internal/hq`.

## The problem

A rollback must commit as soon as a leader exists. A killed replica refuses a connection at once, but a frozen one accepts it and says
nothing, and the command line is a new process that cannot know which is which.

## Options

These were weighed on paper; only the last was built.

| Option | Cost |
|---|---|
| Try replicas in turn | A timeout for each frozen one. One short enough for a rollback would fail on a loaded machine |
| Follow redirects to the leader | Followers name the frozen leader until they have elected another |
| Let every replica decide and propose | Three entries for each command, and a follower can lose to the leader again and again |
| Send to all under one request id; each forwards, and starts again when leadership changes | The leader answers each read once for every replica |

Watches would pay that cost many times a second, so they give the replica that answered last a head start.

Three replicas on loopback, on a machine busy with other work, timed from the start of `kestrel rollback` to its exit, five runs each:
10-11 ms with all up, 30-41 ms with the leader killed just before, and 323-324 ms with it frozen by SIGSTOP.

## Copies that arrive late

The history remembers the id of each change, which makes a repeat harmless. That is not enough once copies race. `resume` finds nothing
to do and returns; the operator runs `pause`; a copy of `resume` then arrives through a slow replica, and undoes it. So refusals and
requests that change nothing are committed too, as answers outside the history, at the price of one log entry each.
`TestLateCopiesOfARequestChangeNothing` replays such copies, across a change of leader.

A token that revokes itself has the same trouble: its second copy would get a 401, which can overtake the first copy's answer.
That one request is let through again.

## Tokens without a majority

A forced start must work when there is no majority to vouch for a token. A replica with an empty disk knows only the founding token, so
it asks the replicas that it can reach whether that was revoked. We assumed that their disks would know. The test of the forced start showed
otherwise: the revocation was the last entry, a disk records that an entry is committed only later, and the revoked token forced the
start. A change to a token is now acknowledged only after one further, empty entry.
