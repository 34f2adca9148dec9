# The election timeout is 300 ms, and followers campaign in turn

## The problem

A rollback cannot commit while HQ has no leader. The target for a proposal made just as the leader dies or freezes is a median under
450 ms and a worst case under 750 ms. A short timeout meets that, but usually deposes a healthy leader whenever its disk or CPU stalls.
An earlier prototype with the library's own timer at 300 ms took 379 ms (median), and 538 ms at worst in 20 runs. That timer waits
between one and two timeouts, and as long again after a split vote, so its tail passes the target.

## What we built

- **Nothing in Raft's path waits for the disk.** Entries go to memory at once, and only acknowledgements and votes wait for the sync.
  The library's asynchronous writes alone would still hold back *applying* an entry until the local disk had it; we tell it that memory
  is stable. So a leader with a stalled disk goes on committing through its followers.
- **Heartbeats (every 50 ms) and votes have their own connection** to each peer, apart from entries and snapshots.
- **Our own timer** (`election.go`). Every follower gives up after exactly one timeout. They then campaign 40 ms apart, counting on from the
  old leader's number, so votes rarely split. The wait for an election to finish doubles each time, so that slow disks can complete one.
- **A closed connection from the leader counts as a timeout.** If the leader is alive after all, the others refuse the pre-vote.
- **Timers count ticks**, so a follower that was itself frozen blames nobody on waking.

## Measurements

All replicas ran in one process, over loopback TLS with real syncs, on a 32-core AMD EPYC virtual machine that other work kept at a load of
about 20 to 30. A real network adds about four round trips to a failover.

`go test ./internal/hq/replica -run '^$' -bench Failover -benchtime 30x` times a proposal handed to a follower as the leader fails.
"Killed" closes its sockets; "frozen" holds back all its bytes. Median / worst of 30, in ms:

| Timeout | 3, killed | 5, killed | 3, frozen | 5, frozen |
|---|---|---|---|---|
| 150 ms | 33 / 39 | 35 / 47 | 153 / 177 | 156 / 178 |
| **300 ms** | 33 / 44 | 35 / 47 | 301 / 322 | 300 / 321 |
| 600 ms | 32 / 42 | 35 / 43 | 597 / 618 | 599 / 624 |

`-bench Stalls -benchtime 20x` counts elections over 20 stalls, with three replicas and a proposal every 20 ms. A disk stalls by holding
bbolt's write transaction. A pause holds the leader's lock, and so stops its heartbeats.

| Stall | 150 ms | **300 ms** | 600 ms |
|---|---|---|---|
| None | 0 | 0 | 0 |
| The leader's disk, 1 s | 0 | 0 | 0 |
| Every disk, 1 s | 0 | 0 | 0 |
| The leader paused for 200 ms | 20 | 0 | 0 |
| The leader paused for 500 ms | 20 | 20 | 0 |
| The leader paused for 1 s, as if heartbeats waited for that disk | 20 | 20 | 20 |
| None, but pinned to one core with 16 busy loops for 24 s | 0 | 0 | 0 |

With the leader's disk stalled, the slowest proposal took 17, 60 and 36 ms, against 10, 50 and 38 ms with no stall. With every disk
stalled it took the stall's second.

## The choice

Disk stalls no longer bear on the timeout; only pauses of the whole process do. 600 ms misses the target's median. 150 ms would halve
the frozen case, but elects on every 200 ms pause, which is also about what Linux takes to resend one lost TCP segment. 300 ms meets
the target with room for a real network.

The starved row is weak evidence: replicas in one process starve together, and timers that count ticks then slow together. The pause
rows show what happens when only the leader starves. Separate machines have not been measured.
