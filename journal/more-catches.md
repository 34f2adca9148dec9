# Scoring 4,000 catches gains too little

The gate's design had each line keep 4,000 catches for 90 days, and score them all. The library already keeps 4,000 defects, for as long as there is room, but a rollout's set takes 2,000.

A model drew 1,000 sets of each size for `ReferenceTest`, with right labels and an old version of recall 0.98. The versions shared none, half or nine tenths of their misses. The table has the share of sets that held the candidate, in that order.

| Caught by | Candidate | 2,000 | 4,000 |
|---|---|---|---|
| An earlier version | 0.98 | 0, 0, 0% | 0, 0, 0% |
| | 0.96 | 51, 80, 67% | 76, 57, 32% |
| | 0.95 | 94, 100, 98% | 100, 100, 100% |
| The incumbent | 0.90 | 0, 0, 0% | 0, 0, 0% |
| | 0.88 | 43, 7, 1% | 81, 17, 1% |
| | 0.85 | 100, 100, 96% | 100, 100, 100% |

I expected more images to help everywhere. But the test passes a candidate once it rules out a loss of three points, and more images do that for 0.96 too. The margins decide, not the number.
Twice the images would double each line's wait before a version serves, so the set stays at 2,000. An age limit would only take the earlier versions' catches away, which are the useful ones.
