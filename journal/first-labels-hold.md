# First labels hold, and lost defects are weighed against gained ones

**The problem.** Nearly all the time from a fall in recall to the last bad verdict is the wait for labels. [An oracle](calibrated-models.md) on the same labels held a line in half of release 5's time, and a plant in a third. The alarm wasted evidence in four ways:

- It counted a lost defect only after its second look, but a joint one at once, which diluted the newest minutes.
- Its slack of 1% and three deviations more than doubled the usual share of lost defects, which halves what each label tells.
- It ignored gained defects. So it held a version that had got better, and missed the fall in gains that goes with a real loss.
- A held line's losses counted for nothing in its plant.

**The rule** is one likelihood ratio, [given beside the code](../internal/gate/README.md). A first label counts for what it is worth among the lab's wrong ones, and its second look raises or removes that. The alarm no longer asks whether a lab gives second looks.

## The competing rules

Geometric mean minutes to the hold, with second looks, on one plant of the bench and tuning seed 0. The line has 40 runs, the plant 64 and the calibrated plant 24. Rows of one block had the same streams. The blocks share only their plants, so differences under a tenth between them are noise.

| Rule | A line | A plant | A calibrated plant |
|---|---|---|---|
| Release 5 | 159 | 20.4 | 151 |
| Release 5, taking first labels at their word | 175 | 13.1 | 203 |
| Only lost against gained, on first labels | 171 | 18.8 | 45 |
| | | | |
| The likelihood, with slacks of 0.25% and 0.5% and three deviations † | 97 | 13.1 | 114 |
| That, with 48 windows in the place of 28 † | 93 | 12.8 | 110 |
| That, with gains that fall under a loss † | 98 | 13.2 | 77 |
| That, with the demand for a net loss † | 99 | 13.1 | 114 |
| That, with slacks of 0 and 0.2% and two deviations † | 86 | 11.9 | 79 |
| **Chosen:** the last three, and doubt of one line's first labels | 90 | 11.9 | 67 |
| Chosen, or else confirmed lost against gained | | | 65 |

† Each changes the first of these rows alone. HQ also judged the one plant there, which can only have flattered the plant's times.

The two simple rules were these, in release 5's alarm:

```go
secondLooks = false // first labels at their word

// Only lost against gained:
if (balance{against: recent.lost, favour: recent.gained}).above(0) >= odds {
	return true
}
```

The first is quick in a plant, but wrong labels drown a line's few defects for good. The second is the best on calibrated models, since it needs no usual share. But it has no margin, and takes the wrong labels on a version's saved false rejects for a loss.
Its safe form, as a second way to ring, gained 2%, so it went:

```go
behind := (recent.lost + recent.goodLost + 1) / (recent.lostParts + 1) * (recent.gainedParts + 1) / (recent.labelledGained + 1)
b := balance{against: recent.confirmed, favour: max(recent.offset, behind*(recent.gained+1)-1), even: recent.joint, runs: runs}
b.allowance = mostWrongTwice * max(0, recent.goodLost-recent.labelledGained)
return b.above(a.tolerated + max(0, a.own.cleared.netLoss(), a.usual.cleared.netLoss()))
```

| Other changes, each by itself | Result |
|---|---|
| A held line's earlier parts count in its plant | 53.8 to 52.2 minutes in plants of three lines, 100 runs. A line alone rang first in only a seventh of them. With one bad line, 3 of 60 plants were held either way |
| Gains fall by the whole factor, and not its root | Calibrated 64 to 62, and a plain lab's plant 22.5 to 23.1. Not taken |
| One deviation less for a careless shift | 11.9 to 11.7. Not taken |
| Three times the wrong labels on one line | False holds of lines fell from 2 or 3 in 300 line-days to none in 500. A line's time rose by about 5% |

## What it costs, and what stays missed

The slack also made false holds a little rarer. [The manual](../docs/gate-figures.md#wrong-decisions) has them beside release 5's.

A node takes 1.8 times its oracle's time. It pays for odds that are six times higher, for not knowing the start, and for the four lost defects that a net loss needs. We tried no rule of its own for it.

The oracle also reads parts without labels, since it knows that defects and false rejects never drift. That is most of its lead in the fleet and much of it in a plant. Drift makes that unsafe for us.

**On real nodes** the last bad verdict came sooner in both runs at 2% defects. At 10%, with labels within 5 s, it came later in both. We had guessed that the second look was the waste there. The likelier cause is the minute: the sound seconds before the fault hold six times as many labelled defects as those after it, so no window shows the loss until a new one begins. HQ's stretches are five minutes long.
No plant has such rates, so we did not build finer windows. In one run three lines of four were held after 40 s, and the last served until 83 s. HQ already counts a held plant's earlier parts, but too coarsely. It could hold the fleet once alarms hold most of its lines, as a plant does. That is not built.

## What a tester found

The first count of false holds was 7 in 240 shifts, against release 5's 2. A model traced each of the seven. Five came from the surge alarm, which has not changed: release 5's gate, under the same bench and seed, rang in the same five shifts at the same minutes. So the count was 7 against 5.
The other two were chance on one line and on one node, each with 7 confirmed lost defects among 57 or 78.

Lines and nodes have no slack, and are tested by the dozen. So we tried ten times the odds for both:

```go
if l.ofOneLine {
	return holdOdds + math.Log(10)
}
```

| On the same streams | Release 5 | As it is | Ten times the odds |
|---|---|---|---|
| False holds in 800 shifts (seed 417729) | 6 | 8 | 4 |
| Of those, by the label alarm | 3 | 5 | 1 |
| A line at 0.90: median minutes to the hold (200 runs, seed 906017) | 144 | 81 | 119 |
| The same (500 runs, seed 417729) | 174 | 112 | 135 |
| One node at 0.50 (100 runs, seed 906017) | | 81 | 87 |

It was not taken. It gives up about half of a line's gain, to close a gap of 2 in 800 that chance can explain. So false holds are not shown to be as rare as on release 5, only close to it.
The line's median also depends much on the seed: 81 minutes is the best of the three that we ran.
