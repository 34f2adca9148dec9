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

## What is still too large

When HQ gives up one of two histories, it keeps that one's changes as notes, in one entry. 100,000 of them took 38 MB, and an entry may have 32 MiB. Catching up never does this, since it gives nothing up.

No fix was built. An open HQ could commit the notes in batches, but a closed one may log nothing before the change that opens it. Compressing the entry would only move the limit. The cause goes once the history lies outside the state, so that a change can name it.
