# A plant that missed a release

## Problem

A line that never took v2 compares v3 with v1. A loss there may be v2's, which the rest of the fleet runs, so [the rule](one-way-forward.md) was that such a line's counts
hold the line, are not pooled, and withdraw nothing. But a wave passes a plant on its pooled counts. A testing model made v2 fail to load in one whole plant,
and the rollout of v3 then waited for ever: "p02 has no part with a second opinion yet". A hold of that plant could not have been lifted either.

The same stall had been met once before, after a held release, and patched in the agent for that case alone.

## Options

These were weighed on paper.

| Option | Against |
|---|---|
| Pool every line | One line that missed a release which was weaker on purpose either loosens the whole fleet's limit, or withdraws a sound version |
| Pool unless a missed release allowed a loss | Five releases that each lose half a point pass their gates. A plant that missed them would withdraw every later version everywhere |
| Let each such line pass a stratum's test alone | A plant of 25 lines needs 25 times the labels, and a wave of only that plant still has no sum |
| **Pool those that lag least** | A plant with one current line among many that lag is judged by that line. The others need only what any line needs: their own labels must rule out a gross loss, and not suggest a smaller one |

What may not be added up is comparisons with different versions. Lines that all missed the same release can be. So a plant pools its lines of the least lag,
and the fleet its plants of the least lag. Every scope then has a sum. Each tally says what its lag is, so HQ need not work out what the agent pooled.

That showed two more faults. HQ knew nothing of a line's lag, so it would withdraw a version on a lagging line's confirmed defects, and it held a line
for the loss that an earlier rollout had allowed.

"Withdraws nothing" stands. A proven loss across a missed release holds that line or plant. If the whole wave lags, it cancels the rollout, which thus ends without a person.
