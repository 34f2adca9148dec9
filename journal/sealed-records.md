# Keeping 90 days of records

## The problem

The largest plant makes 2,000 parts a second, or 15.5 billion in 90 days. Two constants kept 64 GiB of records and 20 GiB of index, which is 8.6 days and 3.4, whatever
`retention` said. In an earlier quick trial on a busy machine, one day's records cost 82 bytes a part, `find` 44 CPU-seconds and a trace 174 s. Raising the constants would have
given 1.3 TB, and a `find` of an hour.

## Parquet, or a format of our own

Both were built, and given the same 5.4 million records (`BenchmarkParquet` in 0308834b; one run, CPU time, on a machine with a load of over 200 on 32 cores).
The last two columns are extrapolated to 90 days, with everything in memory.

| Format | Bytes a record, mixed ids / UUIDs | Write, ns | Scan, ns | Reading one hit | Probing for one id | Groups read in vain |
|---|---|---|---|---|---|---|
| The log, without any index | 30.3 / 46.4 | | | | | |
| Parquet, 131,000 rows a group, filters of 32 bits | 20.9 / 29.5 | 908 | 891 | 6 ms | 33 ms | 3.9 |
| Parquet, a million rows, 16 bits | 18.8 / 27.2 | 502 | 816 | 48 ms | 4 ms | 20 |
| Parquet, a million rows, 32 bits | 20.8 / 29.2 | 598 | 804 | 43 ms | 5 ms | 0.4 |
| **Our own** | 24.2 / 32.6 | 1,174 | 267 | 3 ms | 1 ms | 0.01 |

We had guessed that Parquet would be larger. It is a seventh smaller, because columns keep random scores apart from text. It lost for other reasons:

- **A zeroed Bloom filter hid a part, with no error.** Filters and footers have no checksum, and `find` would have said that the part was never judged.
- A filter belongs to one row group, so one id costs 15,000 to 120,000 probes of 60 GB that are not in memory. Ours costs two reads in each of about 130 files.
- Agents, nodes and traces speak in blocks. Rows would have to be made into blocks again, with invented rows for empty blocks.

Its scan used the library's row reader; reading columns by hand would be faster, and was not tried. Parquet is what [an export](records-for-the-plant.md) writes.
Splitting our groups into columns should win the same seventh. We left that, since the target is met without it.

## Decisions

**A sealed file is the same segments in another form.** We first sketched an unordered set of files, each described by the blocks in it. But the checkpoint, the other agent,
and every follower hold positions in the log. If sealing keeps each position, none of them needs to know of it, release 3 can pull from sealed files, and
a crash needs no journal: a segment that is in two files is read from one. Groups are cut at fixed offsets, so a damaged one is a hole of known size, which the existing rules for holes understand.

**Files are merged, up to 4 GiB.** Large segments alone would have left seconds of unsealed log for each `find` to read, and small files alone 90,000 probes for each id.
Groups are copied as they are, and only the keys are sorted again. A key of hash and group costs the same in a file of any size, since what the group's number gains, the sorted hashes' differences lose.

**The index became a cache.** At about 45 bytes a part it could not keep 90 days. It now keeps 4 GiB, and a label's verdicts are put back from the files, without being counted again.
We thought of looking only when the index has no part for a label. That gives a bare id to the recent part although an older one had it too, so every bare id is looked up.
Plants under about 90 million parts never search. Our first bound on which files to search allowed a tick between a file's end and its date, and the benchmark's own check
found 3 of 21 labels unmatched. Files are now dated before each save of the index.

**Stored and counted are two sets.** A block used to be both or neither, so any damage to records cost a rebuild of the index, which at 90 days takes about a day.
Now a loss only takes stock of the files again, and a mended block is stored and not counted. The same split lets a new agent, or a rebuild, count in the background.

**A new agent copies oldest first,** where the design said newest first. The lap detector, the queue and the index's forgetting all expect records in their order.
Copying the other's index and counts too would end the long count. It needs a swap of the whole ledger under a running agent, and was not built.

**Going back needs a command.** We first relied on release 3 copying from an upgraded agent. That left a lone agent, or two that go back together, without their records, so `plant unseal` writes them out as a log.

## Each change's own gain

On 5.4 million records, four shared cores and a load of over 200, of which the benchmark got about one and a half:

| Change | Before | After |
|---|---|---|
| `find` reads only the groups that have the id | 1.4 CPU-seconds, a scan of all | 0.035, nearly all for the unsealed 8 MiB |
| The command writes a trace's rows on all cores | 4.7 s | 3.3 s, for 8% more CPU |

Reused buffers, and a block reader that moves an offset and not a slice, then took that trace from 5.3 to 5.4 CPU-seconds to 4.6 to 5.0, in three alternating runs on eight shared cores.
The two were not measured apart.

`find` also read every label. The index now names the segments that have an id's labels; that gain was not measured. The figures at full size are in [the manual](../docs/performance.md#records).

## What fell short

- A trace that lists every record gives 5 million a second, against a target of 10. It costs 0.96 µs of CPU a record, so even eight idle cores would give about 8. The agent and the command each decode every block, and the rest is CSV.
- A new agent has all records in under an hour, but needs about 35 more to count them. If the other agent dies meanwhile, the plant's gates wait. [Copying the counts](copying-the-counts.md) has since cut that.
- One boot whose clock no agent has seen makes its whole file fit any range of time. In a second run of the benchmark, which had lost one boot's start, a trace of ten minutes so read the version's whole day, in 17 s.

## A faster trace

A profile of a full trace put 41% of the processor's time in writing rows, and 24% in decoding. These are seconds of CPU for 10.2 million rows, with the agent and the command in one process on three busy cores, and the files in memory. Each row adds to the one above.

| Change | CPU |
|---|---|
| None | 8.2, 8.1 and 8.4 |
| Rows that need no quotes skip the CSV writer. A fuzz test compares the two | 6.4 |
| Ids are checked by bytes, not runes | 6.0 |
| Records are decoded where they lie | 5.5, 5.4 and 6.5 |

The first and the last ran in turn. The rate rose from 3.5–3.8 to 4.7–5.4 million records a second. At 0.53 to 0.64 µs a record, eight cores could give at most 12 to 15 million. That was not measured, and the one connection may limit it first.

Of what is left, 27% is decoding, 26% rows, 9% zstd and 8% sending. Half of the decoding is the agent's, which could stop at a block's first match, but would then no longer name a malformed block as a gap.
