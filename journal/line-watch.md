# A line's own watch

## The problem

A model that tried the product as a plant would use it faded the example's frames to 35% of their contrast. Recall fell to 2%. Status said that every node was current,
no webhook came, and `kestrel quality` showed 100%. Black frames all passed. Every watch compared two versions, and a camera blinds both.

The table's 100% was a true share of the defects that either version caught. HQ had the audited figure all along, and only the CSV showed it. That now leads the table and the charts.

## Where it runs

| Option | Why, or why not |
|---|---|
| Each node by itself | It sees a share of the parts, a spare knows nothing, and an acceptance must reach every node |
| Agents, from the records | Five more numbers in each of 173 million records a day, and a new format. Marks need the node anyway |
| **Nodes count, agents decide** | Chosen. A node sends histograms every 3 s and gets three floors back. Lost counts are not sent again: no test needs them all |

Both agents get the same counts, so they need no agreement. One takes the other's whole history if that has a later acceptance, or 30 s more production. Without that, an agent
that lost its disk during a fault would learn the fault. Acceptances and challenges are not stop orders: 150 challenges a day would empty the plant's audit of 1,000 entries in a week.

## What is measured

The decoded frame, and not the model's input. The input is at hand and small, but its crop and scale change with each version, and the watch would be learning just when it is needed.

Sharpness is a second difference over the contrast, so a fade leaves it alone, and a blur is not called a fade. It has two directions, because a belt smears only one.

The cost is cache misses. I had guessed 0.05 ms for any grid. With frames in no cache, on a machine at a load of 20 to 160:

| Points | 2 megapixels | 20 megapixels | Faults named, of 48 |
|---|---|---|---|
| 32 by 32 | 0.27 to 0.38 ms | Not measured | 48 |
| 24 by 24 | 0.15 to 0.26 ms | 0.19 to 0.33 ms | 48 |
| **20 by 20** | 0.13 to 0.17 ms | 0.14 to 0.20 ms | 48 |

The first benchmark went round five large frames, whose sampled pixels all stayed in the cache. It made 20 megapixels look four times cheaper than two.

## What is usual

The design compared a shift's median with the range of four weeks of shifts, widened by 1.5. A quick trial gave that 0.12 false alarms a month for one feature, on lots with heavy tails. I changed three things, by argument:

- **A set of bins, and not a range of medians.** Two cameras on one line have two humps. The median jumps between them, and one of eight going black does not move it.
- **It works after 200 parts,** since a line must be watched on its first day.
- **Learning is tied to anchors.** A rolling range follows a lens that fouls by less than 1.5 a shift all the way to black.

Anchors cost false alarms, and there are four features. On lines whose lots have a deviation of 10% times Student's t with four degrees, in 16 first months:

| Rule | False alarms a month | A lens that fouls 7% a shift is named at |
|---|---|---|
| Learn within a factor of 1.41 of an anchor | Not run | 34% of the contrast, where the example is blind already |
| Within 1.19 | 1.69 | 45% |
| And a rise needs a factor of 2 | 1.38 | 45% |
| **And within 1.68, once the frames have come back** | 0.44, and 0.60 in 30 months | 45% |

Lots come and go, and dirt does not, so the last rule costs the slow fault nothing. That kind of line still misses the aim of 0.1, which the fleet meets at 0.08.
Each such alarm is a shift whose frames really differ by 1.5 or more from all earlier ones. The rules were chosen on the first 16 of the same 30 seeds. The first rules are in a2e386f0.

## Uneven lots, a second try

The aim was 0.1 for that kind too. A quick simulation of the frames alone ran 150 months for each rule. It also put the plates' faults on lines that were 15 days old, 200 times each, which the first study had not done.
Margins are in bins, eight to a factor of two.

| Rule | False alarms a month | Fades named | Smears named |
|---|---|---|---|
| As above: a fall of 4, a rise of 7 | 0.49 | 60% | 92% |
| A rise of 10, and a fall of 6 for brightness or one sharpness alone | 0.27 | 60% | 75% |
| A fall of 6, or 8 alone | 0.14 | 21% | 35% |
| As above, on other seeds | 0.63 | 60% | 91% |
| On those, a fall of 3 from what is learnt and 6 or 7 from an anchor. It missed one photograph's blur | 0.40 | 70% | 91% |
| **On those, 8 for brightness alone, and 12 for any rise alone** | 0.39 | 60% | 91% |

Every wider margin on contrast or sharpness paid for its quiet with missed faults, so only the last rule was taken. The full simulation then gave 0.40 on fresh seeds.
Its gain rests on lots that move features separately. Where they move both partners alike, it is 0.31 before and after.

No rule on these features can go far below 0.1 there and name every fault. By the t distribution, such a line has 0.06 lots a month with the faded plates' contrast or less, and 0.04 with a smear's sharpness.

The same sum gives what a fixed limit on contrast and both sharpnesses would do, if it knew the line's true middle and nobody accepted anything. It takes 90 lots a month, and a fade to 44%.

| Limit | False alarms a month | Fades named |
|---|---|---|
| 55% | 0.52 | 95% |
| 52% | 0.39 | 92% |
| 45% | 0.18 | 58% |
| 39% | 0.10 | 17% |

So the aim of 0.1 would cost five fades in six. At today's 0.40 there is room, from 60% towards 92%, which the band probably loses by keeping every odd lot for four weeks. A limit from the median of many lots is not built.

## Rejects

A run of defects must count once, but each node sees only a share of it. So the agent counts stretches of at least 48 parts and 3 s, with a reject or without.

My first rule gave a stretch with a reject a fixed length, so that a line's speed could not move its rate. It raised 3.4 false alarms a month where false rejects drift too: short hits among long
misses magnify a change of rate. That simulation had steps of 15 s, as a line five times as fast would. With true lengths and steps of 3 s there were none in 30 months.
The two changes were not measured apart. The price is that a line which rejects in every stretch, and then runs over six times as fast, raises an alarm.

Rejects and scores are kept by version. A version that cuts false rejects fivefold is no fault, and scores have no common scale. Surges and audits are kept by track.

A test learns nothing while its evidence is above zero, and gets those counts back if that returns to zero. On paper, a young line that learnt all the time took a surge to 30% for usual before it was proven.

## One alarm for one fault

A black frame is also dark, faded and repeated, and stops the rejects. With an alarm for each test, one lamp would call a person five times, and the slow tests would ring on after the repair.
So a track has one alarm for its parts, named after the first cause. When that ends, all the evidence is dropped.

Two faults showed later. A fade on the edge of the band came and went, so a sign that returns must now be gone twice as long. And a version that came during an alarm learnt its scores from black frames,
and rang once the lamp was mended. Now nothing is learnt during an alarm.

## Challenges

They are named afterwards, since a station often makes its ids as the parts come. Sending stored pictures would be easier, and would test all but the camera. The agent looks the verdicts up itself, and
marks the parts with a kind of label, so that the ledger's own copying and replay keep them out of every count.

## A slow disk

The agent times a sync every 5 s, so that the warning does not wait for labels to fail. With syncs delayed by `strace`, a label took as long as one sync or a little more. At 0.3 s there was no warning.
At 1.2 s it came in 24 s, and labels were still taken. At 3 s it came in 27 s, and a sender that waits 2 s got none through.

## What stays impossible

- A camera that is broken from the first part looks like a dark field. Only a challenge knows the truth.
- A darker product and a dimmer lamp give the same frames.
- If only recall falls, only labels can tell. With 0.02% audits and 2% wrong labels, a line that misses all of its 0.1% defects moves the audits from 2.0% to 2.1%.

## An acceptance after the repair

An alarm outlasts its fault by some hundred parts, so an engineer who has changed the lamp may well end it with `plant accept`. A model that had written none of the code did that on processes, 15 s after the repair.
The fault was still a large share of the recent frames, and became usual. When black, saturated, dim and faded frames came again, no part was marked and no alarm rose.

A shorter memory would lose the product that is one part in fifty. Instead, while an alarm stands, each band bets that its unusual values have fallen to a tenth, and drops its recent values once that has stood proven for two rounds of counts.
With no wait, one node's counts would wipe out what only its mate's camera shows. An acceptance on a line that had not run since the repair still took the fault: the watch had seen nothing else.

That bet looked at the wrong side of the acceptance. Before it, a repaired line that stands and a new product are the same. Only the parts afterwards differ. So an acceptance is now on trial, and the bet before it is gone.

| Option | Why not |
|---|---|
| Refuse an acceptance while the line stands | A line may stand because all of a new product's parts are marked |
| Learn only from the parts afterwards | The marks would go on after a person had ended them, and a rate would have no past for hours |
| One trial for a band | A black camera would be accepted along with the darker product that ran before it |
| **One for each new bin, for the repeats and for each rate** | Chosen |

Each is a sequential test between the accepted share and a tenth of it, or for a rate the former one, to odds of 3,000 either way. Labels count only if their part was judged after the acceptance, since a lab goes on with the fault's parts for hours.
The known issue named black frames. The test now has seven signs, and a late lab. The cost: a product that is accepted after its last part raises its alarm again at its next run.

A model that had written none of the code then broke the trial, in virtual time: it ended after 6 s either way. Six seconds of black frames after the acceptance, as from a lamp that warms up, or 15 parts
jogged through before the repair, made the fault usual for good. An hour later, none of 1,500 black frames was marked. Faded and frozen frames and shifted scores did the same.
The two errors do not cost the same, so they no longer take the same time: a repair is still proven in 6 s, and an acceptance only after a minute and 200 values. Time alone would not do, since each stop adds 15 s to a track's age.
Of 30 acceptances at different moments of alternating lots, 24 now hold at the first try, against 27. The manual's recipe for a rare product ended with the acceptance, so the trial undid it; it now says to run on.
On processes, with 10 s of black frames after the acceptance, their return had 0 of 591 marked before the fix. After it, all 590 were, and the alarm came again.
