# Several model names in chaos, and 2,000 in one lab

## The problem

Lines with several names had passed the simulation and a few directed tests. No run on processes had faults and changeovers together, the largest had 250 names and was driven by hand,
and the lab's checkers knew one version a node. All figures here are single runs on a machine that was busy with other work.

## Chaos

| Option | Result |
|---|---|
| Give the six lines more names | *Argued.* A line with several names follows other rules, so the runs would no longer check lines with one |
| Add lines, and draw faults among all | *Argued.* Every seed gets other storms, and the old lines a third fewer faults |
| **Add three lines, with dice of their own** | Chosen. A seed's storms on the old lines stay as they were, and faults of a whole plant hit both |

One line would not do. A name that has had a part in the last minute keeps its slot before any candidate, so a line either has room and never parks, or parks and seldom takes a version.
Only nodes with one slot do both, and they cannot be prepared while they run. So there is one line of each kind.

Chance withdraws few versions while they are parked. With the scripted close, which makes 2 returns to such a product, runs of three minutes had 3 or 4.
The check needs no model of the node: once a node has reported a version as withdrawn and out of service, any later verdict with it is a breach. That holds for lines with one name too, where it is new.

## What the runs found in the product

| Fault | Found by | Rule now |
|---|---|---|
| A rollout that began while a plant was cut off left its lines with several names out of the waves, which then passed without them. No fresh report said "running", and that was read as "parked" | Chaos, in 3 of 7 runs of three minutes | A silent line counts by its last report, and as running without one. A new leader plans no waves until it has heard the lines |
| A required node counted for its wave without ever having run the candidate, if it made another product | Writing the check | It must have shown the candidate to this leader in its own wave |
| After a changeover a node was `refused` for a minute, over the product that had stopped. The pause between two runs was taken for the pace of a rare product | Chaos | A name that loses its slot is parked |
| A stopped product's candidate had no slot, so its node was `refused`, its rollout "waited for a person" and its later waves were blocked. That was 12 of 59 rollouts at one moment | 2,000 names | Only a name that runs or is prepared can miss a slot |
| A new HQ refused `model publish --model` as its first change, and asked for an upgrade. Every test had published `inspect` first | 2,000 names | A preview founds the cluster as the change would |
| The control room's choice of a version to roll back had one name of each node. It said that nothing watched 126 lines of 24, and its legend lacked marks | Reading the code, and a screenshot | They go by all of a node's versions, count lines once, and draw one mark for each kind |

For silence, the plain rule was "unknown means running", as for a line with one name. But 92% of tracks are parked, so one cut plant would be required by nearly every rollout, and would hold each until it made that product.
A line that is wrongly left out loses little: it tries the version in shadow when it is next heard.

For required nodes, the promise's first form asks that each has shown the candidate within `health_max_age`. With changeovers, all required lines would have to make one product at once, and a wide wave might never pass.
"Has shown it in this wave, and reports freshly" only grows, so every wave ends.

## What they found in the checker

Twice it called a right step back a breach. It took a promoted version for good on every line, though a parked line has only an offer, which the next rollout replaces.
And it knew nothing of holds. Each has its own narrow excuse now, with tests of both sides.

## 2,000 names

`kestrel lab products`, with 48 nodes and about 1,200 parts a second.

| Run | Outcome |
|---|---|
| Versions at 90% and 99%, changeovers without end | 69 of 100 rollouts had ended after 15 minutes, all rightly. Stopped, to mend the false refusals |
| The same on a share of four cores | HQ changed leader 40 times, and labels fell minutes behind. 8 had ended after 9 minutes, and no verdict was wrong. Stopped |
| **Versions at 80% and 95%, changeovers for six minutes** | All 100 ended rightly, in 12 minutes. It took about seven cores |

I had expected HQ to be the limit. Its leader took 0.1 to 0.3 of a core and under 200 MB, with no function above a fifth. The agents and nodes took the rest, and most of the time went in waiting for parts:
the quietest camera sends under two a second, and a rollout stands still while its name is parked. Starting the 100 rollouts one after another took 60 to 150 s.

The slowest unannounced changeover took 13 s. The agents were then probably still fetching their 500 names, at about 0.3 s each, but that run's logs were not kept.
