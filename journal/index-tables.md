# The index of parts

## Problem

A plant of 200 nodes judges 138 million parts a day, and the agent looks up and stores every id. The index was a few bbolt files, and we had
only timed it. Counting its writes showed the fault: a random id lands on a page of its own, so each part cost a page. That is 640 GB a day, which
wears out a small SSD in about a year. Its 20 GiB held under a day of parts, so later labels would not have counted.

## Options

| Option | Verdict |
|---|---|
| bbolt, saved less often | A file has a million pages, so it saves little until the replay after a crash takes hours |
| Many small bbolt files | Little writing, but a thousand files to search for each part |
| A library's log-structured store, such as Pebble | A large dependency for point lookups, and we would have to keep its background faults from ending an agent that has plans to relay |
| **Tables that never change, with Bloom filters, merged sixteen at a time** | Chosen. Every byte has a checksum, which bbolt's pages lacked |

Only bbolt as it was and the tables were built.

## Measured

`go test -run '^$' -bench Count/random -benchtime 105x ./internal/site/ledger`, and `720x`. One run each on two cores of a busy AMD EPYC machine with a
virtual disk. The ids are UUIDs, 1,600 a second in shipments of eight, with a save a minute, no labels and no network. The kernel counts the
reads and writes, which include the log of records at 46 bytes each.

| For each record | bbolt, 10 million | Tables, 10 million | Tables, 69 million |
|---|---|---|---|
| CPU, with merges | 24 µs | 3.2 µs | 4.0 µs |
| Bytes written | 3,573, and 4,655 by the end | 113 | 142 |
| Bytes of index | 259 | 35 | 35 |
| Bytes read in the second minute after a cold start | 2,869 | 55 | 215 |
| Time for the first minute's parts after a cold start | 14.7 s | 0.7 s | 0.8 s |

Serial ids take 2.4 µs and 81 bytes written, over 10 million.

A cold start stands in for an index larger than memory: the files are dropped from the page cache. We did not run with too little memory for the
filters. Nor did we time labels or reused ids against a cold index; each takes one read.

## Decisions within it

- **A table has a 96-bit hash in place of the id.** Long ids then cost no more than short ones, and the hash finds its filter without a search.
  Serial ids lose their order, and with it a shortcut that spared most of their lookups.
- **The index ages in steps of at most a quarter of the retention,** so a clock that jumps ahead cannot empty it.
- **An index in bbolt is read once and taken over,** since a rebuild makes an agent forget its past. A page that leads back to itself would overflow
  the stack, so the file gets the same check as HQ's log.

## A package of its own

Reads used to panic on damage, under a guard that also covered the counting rules. So a bug in those rules deleted the index. It is now a
store of bytes that returns errors, and only a fault of the mapped memory is turned into one. It ages by the agent's running time.

An older index is no longer converted. Ids are now compared without padding, and the gate counts other things, so it has to be rebuilt anyway.
What a rebuild would have forgotten has [a file of its own](vouching.md).

With views, labels and the new gate, a record took 5.6 µs and 118 bytes written, against 5.1 µs and 108 before, and 35 bytes of index in both.
That is one run each of `Count/random` with `-benchtime 20x`, on a machine with a load of over 100 on 32 cores. A trace streamed 1.4 million records a second in both.
