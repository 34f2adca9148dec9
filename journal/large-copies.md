# Copies of HQ's log travel in chunks

The code is `internal/hq/snapshots`; `copies.go`, `shown_copies.go` and `borrow.go` in `internal/hq`; `push.go` in `internal/modelstore`; and `logcopy*.go` in `internal/site`.
It extends [catching-up.md](catching-up.md).

## The problem

A plant's copy was one message, and a closed HQ installed it as one Raft entry. Both have limits, and the state only grows. With 4,300 versions that each had 16 kB of notes, the state was about 54 MB compressed.
The idle link ran at 100 Mbps, because agents asked for a copy that no answer could hold, and logged nothing. After a loss of HQ's disks the plant sent 757 MB in 70 s, and HQ never opened. `restore --from-plant` then brought back 3,581 of 4,302 versions.

Reading found four more limits on size, each in the form of a timer:

| Timer | What a large state did to it |
|---|---|
| A closed HQ waited two minutes for a copy | An HQ on old disks would open without one that was still arriving |
| `restore --from-plant` waited 40 s | It could never end on a slow link |
| A restore paused the replicas for 15 s | The pause would run out while the state was being read and sent |
| A restore's last step had 30 s | The same |

Each now goes by progress. A pause is prolonged by a call of its own, which never begins one. Release 5 would take a repeat of the first call for a new pause, and then accept a log that lacks what it had committed in between.

## The options

**Down to the plant.** A snapshot of over 1 MiB is a file in a model store, and the agent fetches it as it does a model. Smaller ones stay in the message, as release 5 needs them anyway.

| Sealing | Verdict |
|---|---|
| One ciphertext with a random nonce | No two snapshots share a byte. Each new one costs a whole download, and on a slow link a busy HQ could outrun it for ever. Not built |
| **Stretches that the content cuts, each with a nonce from its own bytes** | Built. Snapshots share their unchanged chunks, whichever replica made them. An agent learns which stretches have not changed, and nothing else |

A download that was given up now lends its chunks to the next, as a whole model always did.

**Up to HQ.** Plants dial out, so HQ cannot fetch. HQ names about 512 KiB of chunks at a time, from a random place, and the agent sends those. Agents with the same snapshot so share the work. HQ stores nothing without its own seal on the hash.

**Into the replicas.**

| Option | Verdict |
|---|---|
| An entry in fragments | No election is needed. But a replica of release 5 stops at the new kind of entry, and an empty HQ does not know the fleet's level. Not built |
| An entry that names the stored file | Every later replay of the log would need that file. Not built |
| Always a snapshot, as a restore does it | It costs an election, and the plants' calls and the 7 s of grace begin again. That is too much for every power cut after which a plant is one entry ahead |
| **An entry up to 4 MiB, and a snapshot above** | Built. Neither needs a new format |

## Results

Single runs of one plant, on four shared cores and a link of 100 Mbps.

| State | Result |
|---|---|
| 4,302 versions | HQ opened by itself 16 s after it had lost its disks, and knew them all. The plant sent 94 MB |
| 6,501 versions, 93 MB sealed | The idle link carried 3 kB in 10 s. A wiped follower was back in 5 s. After a loss of all disks, and a cut of 5 s in the upload, HQ opened in 40 s. A backup, a restore and `--from-plant` kept every version |

In that second run the two agents had different snapshots, and each sent all of its own: 257 MB with base64. HQ had looked for shared chunks only at the first parcel, and now does at each. Gzip did not win the base64 back, and is gone.
While it took 40 such versions a second, the leader had 1.1 GB of snapshots for its agents.

## A wrong turn

The pieces of a stored copy first had a file of their own, so that an agent which goes back to release 5 would not take half of a copy for a whole one. A field that release 5 ignores does the same, with no second file to keep in step.

## Costs and limits

- A replica keeps the snapshots that agents are fetching for up to a minute, and those that plants have shown it for up to two hours, each at its full size. If that fills its disk, HQ stays closed and says so. An agent needs room for three.
- Each agent still fetches for itself. Under a cap, snapshots get only what models leave.
- An agent of release 5 gets no new snapshot above 47 MiB. HQ refuses it with a reason, and status warns of `copy_lags`.
- A restore that is given while HQ installs a copy competes with that. One of the two fails with a reason, and can be repeated.
- Replicas still send each other the whole state in one piece, and hold it in memory. Their limit and the backup's were 1 GiB, and are now that of the log's file, 2 GiB. Nothing near it was tried.

## Giving up a long history

When HQ gives up one of two histories, it keeps that one's changes as notes. After `restore --replace` it keeps its versions too. All of that was one entry, which may have 32 MiB.
100,000 notes took 38 MB. Versions reach the limit far sooner: with 2,200 that each had 16 kB of notes, HQ never opened after the restore, not even by force, and did not say why.

| Option | Verdict |
|---|---|
| Compress the entry | It only moves the limit, and release 5 cannot read it |
| Batches, always | The replaced state is dropped at the opening, and no plant need have a copy of it. A leader that died between two batches would lose the rest |
| A snapshot, always | It closes an open HQ until half of its plants have called, and rollbacks would wait for that |
| **An open HQ takes 4 MiB of notes and versions' records at a time** | Built. The first change has the rollbacks and revocations. HQ records only the heads that it has noted, so it goes on asking for the copy, also under a new leader |
| **A closed HQ installs an opening that is too large as a snapshot** | Built. It is then as after a power cut just past that opening, and opens once more. A forced start holds for both |

Neither needs a new format. The restore above now opens about 6 s after the plant's link is back, with all 2,203 versions.
The first batches took 88 s for 100,000 changes, because each change was sought in the list of buried heads. With a set they take 11 s of a core in all, and a rollback can wait for one batch, about a second.

## What a tester found

A model that had written none of this tried it on real processes, with states of 6 to 35 MB.

| Try | Result |
|---|---|
| `restore --replace` over a large state | **HQ never opened.** See above |
| A backup of level 1, restored beside two replicas of release 5 | **Both exited,** and the command ended with an unknown outcome. It is now refused first. A dead replica does not stand in its way |
| The leader killed or frozen, or all replicas killed, as HQ began to install a copy | HQ opened with every version. With a frozen leader that took 21 s |
| A rollback or a restore at that moment | Both exited 0, and nothing was lost |
| An open HQ meets a large conflicting copy over 10 Mbps, and its leader dies | It took the rollback and the notes. `--from-plant --replace` then kept both histories' versions |
| An empty HQ of release 5, and copies of level 1 | It stayed closed, and the agents kept their copies |
| An empty HQ with replicas of both releases, and agents of release 5 | It opened with every version |
| Final totals from two agents, to two leaders, in virtual time | No figure changed |

Each new test of copies was then run with its rule taken out, in 19 ways. They noticed 18. No test had shown that an HQ which has opened meanwhile installs no copy, and `TestAnOpenHQInstallsNoCopy` now does.
