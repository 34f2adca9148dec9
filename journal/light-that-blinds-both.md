# Light that blinds both versions

## The problem

On networks trained on real pictures, haze and glare cut both versions' recall from 0.52 to 0.27 and 0.12, and the rejects 5- and 15-fold. No alarm rang in 15 minutes.
Single frames of those tiles differ by a factor of two or more, so all stayed within their bands. And `rejects_fell` needed about a twelfth, since it counts stretches and allows for a drift to a quarter.

The aim was an alarm within three minutes at 0.5% defects, and none in a million sound parts that come in lots. A lot here is five pictures, and most lots have no false rejects at all.
So a usual lot has a quarter of the mean's rejects, and differs in brightness and contrast by as much as haze moves them.

## The rules

All ran on the same streams: the features and scores of 22,000 sound frames and 6,000 under each light, drawn at 40 parts a second. Each rule needs the fall in rejects, at odds of 3,000, and its own test of the frames.
These are runs of a million parts with a false alarm, of 20, by how long a lot lasts. The last column has glare named within three minutes, of 20, after two hours of 30 s lots.

| The frames' mean over 135 s must move by | No lots | 10 s | 30 s | 2 min | 5 min | 15 min | Glare |
|---|---|---|---|---|---|---|---|
| Nothing: a plain CUSUM | 1 | 7 | 18 | 19 | 18 | 18 | 17 |
| 19% in any feature | 0 | 0 | 12 | 19 | 17 | 18 | 17 |
| 3.5 of the line's own deviations in any feature | 0 | 0 | 0 | 0 | 0 | 2 | 10 |
| 4.5 deviations in all together, widened only for a short history | 0 | 0 | 0 | 1 | 4 | | 17 |
| **That, widened also for long lots** | 0 | 0 | 0 | 0 | 0 | 2 | 17 |

```python
# d is the window's mean less the usual one. Cp and Cw are the covariances of periods and of windows, and n counts the windows.
fixed = abs(d).max() > .25
lasting = trace(Cw) / trace(Cp)
C = (4 * Cp + n * Cw) / (4 + n) * (1 + 8 / n / (1 - lasting)**2) + .04**2 * eye(4)  # the fourth row has 1 + 12 / n
each = (abs(d) / sqrt(diag(C))).max() > 3.5
together = sqrt(d @ inv(C) @ d) > 4.5
```

Lots move brightness, contrast and sharpness along with each other, and haze does not, which is why the features together see more. Without lots, every rule named haze and glare in all 20 runs.

**Wrong guesses.** We expected the fall in rejects to carry the test, and the frames only to veto it. Among lots it is the other way round, and the fall sets the time.
A Poisson bet on the stretches gained 0.2 nats from each, and a bet on whether a stretch has any reject gains 0.5. The usual rate went on learning during the alarm, so after two hours of haze the next haze raised none.

A change of light that leaves the rejects alone is remembered as harmless, or it would wait for the day on which they fall by chance. An acceptance takes the window after it, so one after the repair makes no fault usual.

## The rule in the product

Ten new seeds, half of them with another network. The rule was tuned on haze and glare only. These are median seconds to any alarm, after two hours of sound parts.

| Light: gain and offset | No lots | 10 s lots | 30 s | 2 min |
|---|---|---|---|---|
| Haze: 0.75, 40 | 68 | 162 | Over 900 | Over 900 |
| Glare: 0.6, 70 | 56 | 87 | 128 | Over 900 |
| 0.7, 55 | 57 | 114 | 200 | Over 900 |
| 0.9, 60 | 57 | 123 | 119 | 254 |
| 0.5, 45 | 57 | 84 | 144 | Over 780 |

The slowest of the 50 runs without lots took 96 s. In 50 million sound parts, 40 million of them in lots, `rejects_fell` never rang.

## What stays

- **A line whose lots differ as much as the fault does sees it late or never.** Among 30 s lots, one sound stretch of two minutes in twenty has 8 rejects or fewer, and a hazy one has about 7.
- **The older signs on frames do ring on these lots:** 9, 76, 57 and 16 times in ten million parts, for lots of 10 s, 30 s, 2 min and 5 min, counting a few `rejects_surged`. Five overexposed pictures for half a minute are what a failed exposure looks like, and that must be named within a minute. We left them.
- The test needs 18 minutes of history, and lots that last longer than the history can ring once.
- It marks no part. As a sign on frames it would also take the line's parts from the gate, just when a brittle version shows itself.
