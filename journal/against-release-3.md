# Measuring again, in turn with release 3

The manual still quoted figures of releases 1 to 3. We ran release 3 (`6d5f7769`) and `070158fe` alternately, three rounds each, on a virtual machine with 32 AMD EPYC cores of family 25 that ran nothing else. Each round ran:

```sh
kestrel lab bench delivery --nodes 200 --size 100MB --dir /dev/shm
kestrel lab bench rollback --plants 6 --nodes 750 --runs 3
kestrel lab bench node --busy 10s --idle 2s
```

The README's old case, 800 MB to 200 nodes, needs 160 GB, which is more than this machine's memory. So the model has 100 MB.

## Every run

The host had other tenants, and only rounds 3 and 4 were quiet. "Withheld" is how long the cores waited for the host in the whole round. We do not know how it fell among a round's benchmarks.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Build | Release 3 | New | Release 3 | New | Release 3 | New |
| Length, s | 143 | 227 | 82 | 150 | 191 | 81 |
| Withheld, core-seconds | 1,467 | 1,041 | 2 | 8 | 2,893 | 557 |
| Delivery, s | 26.46 | 16.55 | 8.44 | 8.62 | A line stalled | 11.51 |
| Over wire time | 3.308 | 2.069 | 1.056 | 1.077 | | 1.439 |
| Served by all, s | 40.41 | 21.90 | 11.52 | 10.98 | | 20.33 |
| Copies on the link | 1.020 | 1.019 | 1.013 | 1.015 | | 1.013 |
| Late parts | 3,187 of 64,661 | 137 of 35,032 | 0 of 18,437 | 0 of 17,572 | | 17 of 32,525 |
| Rollback, median and worst ms | A line stalled | A line stalled at the start | 86, 101 | 75, 78 | Ended after 110 s | 676, 712 |
| Late parts | | | 280 of 146,778 | 11 of 175,612 | | 4,744 of 202,016, and 569 of 18,907 at rest |
| A node's p50 and p99, ms | 0.84, 2.40 | 0.84, 1.81 | 0.62, 1.16 | 0.63, 1.21 | 0.73, 2.26 | Skipped: out of time |
| Its PSS, MB | 11.6 | 12.0 | 11.7 | 11.9 | 11.9 | |

No lab that finished had an unjudged part or a wrong verdict.

## Against release 3

One quiet pair proves no gain and no loss. In it, delivery and a node's cost are about equal. The rollback is faster and has far fewer late parts, as in [the earlier comparison](what-a-rollout-costs.md#results), whose three quiet labs stay in the manual.
We put the failed labs down to the host, since both builds failed only in rounds that lost cores. Their logs were not kept, so that is an inference.

## The trace

Round 4 also ran `taskset -c 0-7 go test ./internal/site/ledger -run '^$' -benchtime 1x -bench 'Records$' -records 30000000`. It stored 30.6 million records of 24.2 bytes. These are medians and ranges of three runs, or 21 for `find`.

| ms | Cold | Warm |
|---|---|---|
| `find` | 28 (25–31) | 27 (24–31) |
| Trace of 1.2 million records | 129 (119–154) | 113 (107–121) |
| Suspects among 28.8 million | 979 (963–992) | 979 (972–1,016) |
| Trace of 30.6 million | 2,935 (2,903–3,479) | 3,085 (3,064–3,290) |
| 299 labels for old parts | 197 (191–271) | 192 (177–310) |
| The same without `judged` | 533 (430–584) | 385 (384–491) |

The full trace reads 8.8–10.5 million records a second cold, and from 9.3 to just under 10 warm. Two runs of six met the target of 10. It takes 21 s of CPU, so the cores are the limit. On three cores, 10 million rows had come at 4.7–5.4 million a second.

## What gave no figure

Round 2 also ran `kestrel lab bench commands --plants 240 --nodes 30000 --weeks 260 --rate 2`. We guessed that 150 s would do, and ended it then. It had reached only week 2, whose rollout said "about to advance: every test passed, on 204587 parts with 1570 labelled defects". We do not know whether the host, the benchmark or the product was slow.

There was no time for delivery with kills, shared content or lossy links, for rollbacks without a majority, or for scoring references. [Their old figures](earlier-figures.md) left the manual.
