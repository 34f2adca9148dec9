# The past leaves HQ's state

## The problem

HQ's state held every version and every entry of the history. Each change copied the maps of versions, and several rules read the whole history. A start decoded all of it, and the default name's plans listed every version that a line had ever had.
After only 3,000 releases, one more took 44 times as long as after 200. Five years at 500 a week are 130,000.

About 25 rules read old entries: who started a rollout, whether a reason was given before, which names a person has had. Another 99 places look a version up. None may do I/O, and a rollback must not wait for a disk.

## Options

| Option | Outcome |
|---|---|
| Compress the past, and keep it inside the snapshot | Weighed. It needs no new plumbing, but each start, snapshot and copy would still move about 400 MB |
| Give the rules an interface that reads the disk | Weighed. Every rule could then fail, also on a rollback's path |
| Keep the newest entries, and an index of each fact that a rule needs | Weighed. That is a dozen new indexes, and the next rule would forget its own |
| **A version leaves with the entries about it, and a command that names it has it recalled first** | Built. No rule changed, beyond five that took a Seq for an index |

## The design

- **A version is over** once its files are deleted, it lies below all that any line can fall back to, and nothing else in the state names it. "Names it" is found by reflection, so a field that is added later keeps its versions with no further code. The same walk finds what a command names.
- **A segment** has up to 2,048 whole entries, and the versions that were over when it was made. It is stored as a model is, so copying between replicas, scrubbing and backups needed no new code. Its key is in the state, so a drill can read it and a plant cannot.
- **The state keeps about 5 bytes for each entry,** its mark and epoch. HQ can so tell its own past from another history with no reading. It also keeps a hash of 4 bytes for each name, digest and request id, so a command reads a segment only if that probably has what it names.
- **Two steps.** Sealing names a segment. Its contents leave the state only once two plants have given a receipt for it. With one step, an HQ that lost its disks just then would have lost the segment. A sealed one that is lost before the receipts is made again.

Entries about no version, such as tokens and fleet files, stay in the state. So do the entries of versions that stay, without their evidence.

## What it gains

`BenchmarkAgedState` in `hq/rollout` ships releases of one name to six lines, through the real rules. These are single runs on busy cores.

| Releases before | One more release | Decoding the state | The state | A plan |
|---|---|---|---|---|
| 200 | 2.1 ms | 4.7 ms | 0.20 MB | 30 kB |
| 3,000, with no archive | 93 ms | 110 ms | 5.1 MB | 786 kB |
| 3,000 | 3.2 ms | 8.3 ms | 0.43 MB | 47 kB |
| 3,000, a tenth withdrawn, with no archive | 171 ms | 131 ms | 5.2 MB | 739 kB |
| 3,000, a tenth withdrawn | 3.7 ms | 14 ms | 0.79 MB | 57 kB |

Ageing by 130,000 releases had not ended after 66 minutes on busy cores, so there is no figure for it.

The history of one old version takes 3 ms at any age. A search for words that no entry has reads every segment: 135 ms after 3,000 releases, where it took 10.

## What went wrong

- The random test gives the same commands to a state with an archive and to one without. It showed that a recalled release went back into the list of a line that had left the fleet and begun anew. It was newer than that line's first version, so it would have become the line's head.
- Agents first gave lost segments straight to the leader's store. That waited for ever, since the store's own search for the segment held its lock. They now go where snapshots that plants show go, and the replicas copy them from there.
- A plant's plan has the mark of the entry at which it last changed. That entry can be years old, and must stay.

## What is left

- **Withdrawn versions stay,** since plans list them and machines remember them. So the target for 130,000 releases with a tenth withdrawn is not met. To let them leave, a plan must say up to which epoch HQ has archived withdrawals, and a machine must then forget those that its last plan listed and this one omits. A withdrawal should wait until every node has confirmed it, and the plants' records of it have expired.
- A live version costs each change a copy of its entry in three maps. With 2,000 names HQ keeps about 18,000.
- If HQ buries another history that has an archive of its own, it takes only what is still in that state.
- A webhook whose receiver is down holds the archive back, since its events come from the state.

## What a tester found

A model that had written none of this aged a lab of real processes by 170 rollouts of three model names, with variants and a webhook, and then compared its answers before and after the archiving.

| What broke | Why | Now |
|---|---|---|
| After `restore --replace`, an archived version that lines had served named other files | An opening recalls nothing, so the replaced history's version of that name seemed new | A segment's hashes also say which versions it has, and with which files. The other one gets the longer name |
| `rollback --meta` left out archived versions, with no word | The command names none, so none was recalled | The hashes include metadata. Those versions follow the rest in changes of their own, so no line waits for a disk |
| A set that named an archived version suspended nothing | The replica took the name for a typing error | The order leaves it out. While the archive is lost, so does the rollback, which says so: with only the first half, it exited 1 and yet withdrew the rest |
| `--dry-run` and `rollout plan` said that an archived version had never been published | Previews recalled nothing | They see what the command would |
| `--expect-epoch` was always refused for an archived version | The command's own recall raised the epoch | The expectation moves with that recall |
| `hq replicas` and the alert showed nothing to copy while segments were missing | They counted only models | They count segments too |
| Segments crossed the uplink as urgent models did | They are stored among the models | They get what the models leave, as snapshots do |

**What held:** a leader killed between the two steps, every segment damaged on every replica, lost disks, backups, a drill, repeated request ids, and old names and files that were published again. Rollbacks went through all of these.

**A version stays longer than we had written.** The figures of `kestrel quality` name it for 200 series, which is about 100 later versions. Nothing leaves while a line misses the promotions either, since it may yet be offered any of them. And a webhook's place in the history moves only with an event, so changes that cause none wait for the next that does.

**Open:** a history that loses takes its archive with it. To keep that, the index would need segments that hold no part of HQ's own history, and HQ may have no copy of them. The answer now says that the archive is dropped. If the losing history has published an archived version's files again, they count as deleted, and must be published once more.
