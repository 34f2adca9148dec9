# Raft, and a boot rule for disks that go back in time

The code is `internal/hq/replica`; the rule itself is `rule.go`, which does no I/O.

## The problem

Raft assumes that a replica remembers what it acknowledged and whom it voted for. A replaced disk, a reverted virtual machine or a
damaged file breaks that, and a replica cannot tell an old disk from a current one. With three replicas one such disk is enough:
two hold an entry, one of them forgets it, and it elects the third. `TestOldDiskLosesAnEntryWithoutTheBootRule` stages this and
sees the entry vanish. An earlier prototype lost the write in 20 of 20 trials, and in none of 20 with a rule like the one below.

We use go.etcd.io/raft because it leaves disk, network and time to the caller, which gives the rule a place. Earlier prototypes
ruled out hashicorp/raft (it counts acknowledgements that a rewound follower has lost, and has no ReadIndex) and embedded etcd
(it lost a write to an old disk).

## The rule

On every boot a replica runs no Raft until it has saved a whole log, got in one of two ways. It counts its vote in that log's term as spent.

- **From a leader.** The leader commits a new entry and then hands over its log. That entry was appended after the boot began, so no
  acknowledgement from the replica's last life covers it, and the majority that commits it is one without the replica. Any
  candidate that the last life voted for lacks the entry, and can no longer win. A ReadIndex would not give that.
- **From everyone.** All replicas, booting or not, report their term and last entry. It takes the best log and the highest term.
  This is preferred when all answer, since it costs the others no write.

Either log reaches at least as far as the current leader believes this replica has got. So the leader's count stays true, and the
library's panic for a commit index beyond the log cannot arise. Late messages from or to the last life are then ordinary late messages.

The promise: no acknowledged entry is lost while at most a minority are between losing a disk and finishing a boot.

## What the first sketch of the rule missed

These came from reasoning through schedules, not from failed runs.

| Case | What we do |
|---|---|
| A leader sends entries before it syncs them, so its disk may lack one that the booting replica acknowledged | Reports describe memory |
| A survey takes time. Between two answers a leader can commit with the old acknowledgement, die, and report without the entry | Survey twice; every answer must come from the same process both times |
| The chosen replica restarts or truncates between its report and the copy | It refuses unless it is the same process, with a log at least as good |
| A majority of disks are empty or damaged, yet all replicas answer | Wait for an operator. Going on could reuse epochs with nobody told |
| Every disk is damaged, which looks like a new cluster | Damage is reported, and the file stays until it is replaced |
| A peer lost power, so connections to it look alive | Its first survey makes the others dial again |

A boot copies the whole log, not the missing end, so two logs are never spliced. Replicas take snapshots at the same indexes (every
1,024 entries or 4 MiB), and the snapshot's bytes are left out when the hashes match.

## Overrides

A forced start and a restore from backup are one mechanism: they begin a new **history**. Logs and messages of different histories are
never compared, so an older one cannot win by being longer. The replica that is asked surveys the others, builds the first log, and
sends it to exactly the processes that answered. They were alive before the history began, so they have forgotten nothing of it and
may skip the rule. The caller supplies the history's first entry, so no replica can commit anything in it before the audit record.

A majority must answer, empty disks included. Forcing a lone survivor would need a change of membership, and would let both sides of a
partition be forced.

Two simpler designs failed on paper. A "seed" mark written to a stopped replica's disk would restore the cluster again whenever that
disk came back. And "the highest history always wins" lets an override that reached one replica, which then died, erase a week of later
work on its return. So a history counts only once a majority has joined it, and one that finds no leader in 15 s gives way.

## Storage

bbolt has no checksums on data pages and panics on bad ones. So each record has a CRC, the file is read once with panics and faults
caught, and every boot writes a new file. No vote is stored, since a boot spends it. `TestDamageNeverGivesAnotherLog` flips, zeroes and
truncates a file 600 times: each read gives the same log or reports damage.

We then checked our assumptions against the source of bbolt 1.5.0 and raft 3.7.0. Two were wrong, and random damage had shown neither.

| Assumed | Found |
|---|---|
| Any damage ends in a panic that can be caught | **Wrong.** A branch page that names itself, which one flipped bit can cause, overflows the stack at every start. The pages are now walked first (`TestPageThatLeadsToItselfIsDamage`) |
| Damage never gives another log | **Wrong.** If the newer root page is damaged, bbolt silently reads the transaction before. That is an old disk, which the boot rule covers; a lone replica loses its last write (`TestDamagedRootGivesAWholeEarlierLog`) |
| A commit is synced by default | Yes: pages, then root, and a file that has grown before both. bbolt never syncs the folder; we do after each rename |
| The free list need not be saved | Yes: a read-only open never loads it, and a failed commit rebuilds it |
| Growing the map cannot wait for our own reader | Yes: the only read beside a write is of the other file. What it returns is copied |
| A full disk gives an error, and no fault | Yes: the map is read-only, and writes are system calls. The replica exits, and the last transaction stands. Models leave it 32 MiB |
| Raft's storage answer may come before the sync | Yes: it only frees memory. Votes and acknowledgements, the leader's own too, are separate messages that wait |
| A read may be asked again under the same ticket | Yes: the leader numbers reads itself, so an old heartbeat confirms no later one |
| A logger that discards hides nothing fatal | Yes: the library panics, and never calls `Fatal` |

A bbolt transaction syncs twice, its pages and then its root. A commit therefore costs two syncs in a row, on all replicas at once, and
one round trip. An append-only file of our own would save one sync; at the times below, that is not worth a second storage format.

## Evidence

`TestRandomFaultsLoseNothing` runs 3 or 5 replicas on TLS sockets under six clients. Each schedule has 60 steps: crashes (also in mid-boot
and several at once), old, empty and damaged disks, and cuts that deliver their bytes when healed. A seed fixes the draws, not the timing.

| Build | Schedules | Failed |
|---|---|---|
| As shipped (`-schedules 120`, about 167,000 entries) | 120 | 0 |
| Boot patched to start from the replica's own disk | 20 | 20; in 4, clients saw the list shrink or change |

`go test ./internal/hq/replica -run '^$' -bench 'Calls|Restart'`, with three replicas in one process over loopback, on a busy 32-core
AMD EPYC virtual machine:

| | Runs | Median | Worst |
|---|---|---|---|
| Proposal on the leader | 500 | 1.5 ms | 6.0 ms |
| Proposal on a follower | 500 | 1.8 ms | 8.8 ms |
| Read barrier on a follower | 500 | 0.34 ms | 2.9 ms |
| Restart to the first current read, 4 MB of state | 21 | 91 ms | 137 ms |

## Limits

- With three replicas, one dead and another restarting stops HQ. After a total power cut all must return, or an operator must force a start.
- A majority of disks going back in time together cannot be detected. If Raft then meets a contradiction, the replica stops with an error.
- The tests' crash drops writes that are still queued, but cuts no power, so they do not test fsync itself.
- The number of replicas changes only by a restore onto empty folders.
