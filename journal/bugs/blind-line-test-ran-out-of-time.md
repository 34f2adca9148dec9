# The test of a blind split line ran out of time

**Found** by CI, which refused a hand-in for it: `TestBlindLineWithNoSecondOpinionKeepsItsVersion` gave up after two minutes
without a tripwire. CI's excerpt lacked the status, since some 300 lines that said only `kestrel history` had buried it. So its own cause is inferred.

**Repeated** in 2 of 20 copies that began about a minute before a multiple of ten minutes, as CI's had, and in none of the 45 that
followed. The runs that passed took 72 to 130 s. Six runs of release 2 took 71 to 99 s.
In both failures wave 2 had taken about 100 s at the full rate of parts, and wave 4 had had 9 and 15 s of the 23 s that a trip needs.

**Cause: the test was wrong.** It put four waves behind one wait of two minutes, and the gate can need more than that.
- In shadow one of the line's two nodes runs the candidate, so the gate gets 20 parts a second.
- Four in ten of the test's parts are defective. `sample` sets a run against at least `minuteOfParts`, so the first parts of a window look
  like one long run and count for little. That is meant: nothing yet tells them from one broken tool.
- Windows end at multiples of ten minutes of the wall clock. One that ends late in the wave makes the gate pay that twice.

We had [met this before](../slow-is-not-gone.md#a-timeout-that-was-not-the-loads) in the same test, and had then looked only at the trip, not at the waves before it.

The gate's arithmetic alone, with the test's rates (1,000 seeds for the first column and 200 for the second):

| A window ends | Seconds to pass wave 2: median, worst | Seconds to trip: median, worst |
|---|---|---|
| Not at all | 53, 86 | 23, 26 |
| After 20 s | 69, 109 | 35, 39 |
| After 40 s | 74, 121 | 23, 26 |
| After 60 s | 53, 127 | not run |

Waves 1 and 3 usually add 10 s, and wave 3 can take 40 s.

**Replaced.** The fleet, models, traffic and what the test asserts are unchanged. The canary line may judge 8,000 parts until wave 4, and the
blind line 2,400 more until the trip. **That is 200 s and 60 s, against 120 s for both.** What the old limit also checked has limits of its own:
- `flood_test.go` holds the gate's pace without a clock, for 24 and 17 places of a window's end.
- At most 1,200 parts may go by while the gate lacks no labels, and HQ's labels may be at most 300 parts behind.

A wait for the history no longer logs each look. Of 36 runs, 12 of them across a window's end, all passed, in up to 140 s.

**The first replacement was weaker.** A second reader (a model) showed that it passed with loads that took 40 s more, and with a soak of 75 s more,
both of which the old test caught. The second point above is that reader's mend.
A third reader, also a model, showed that it still passed if HQ's tracker wanted 3,000 labels in wave 2. Its `TestHQTakesABetterVersionThroughThreeDefaultWavesAtTheGatesPace` catches that, in virtual time.

**Not done.** The gate could set a new window's runs against the line's earlier windows. That would only be faster, and would change its
error rates, which are measured. Passing the first waves by `rollout advance` would have tested less.

## Other waits that come near their limit

We timed every wait of one whole run of `e2e`, and repeated the longest.

**`TestAFullSetRotatesAlikeAtBothAgents`** took a median of 16 s, but over a minute in 2 of about 170 runs. Its nodes had room for 2.5 s of rejects, and an
agent collects every 3 s. So a round found anything from none to 16 images, as the two paces drifted against each other, and one run got none for 24 s.
The nodes now have three times the room, and half of the rejects get no label, so that they still overflow. 40 runs took 36 to 45 s.
That form was weaker too: the set could rotate before any node was full, so a hold that hung at its first eviction passed in 4 of 4 runs. The third reader moved the wait for 1,000 parts before the rotation, which catches it.

**One mutant of the simulation** (a version that is rolled out again has one place) makes two scenarios spin, and takes 176 s alone on a busy machine. At a load of 400 it ran into the ten minutes that `go test` allows by default.
Each mutant now has the hour that the whole run has. It must still show a breach.

A wrong guess came first: that a node's queue of images, which is written in order, makes every image too late on a slow disk. A unit test shows that it
can, for a lab that labels within seconds. But the slow runs' ids showed no backlog, and a node promises no image, so we dropped the fix (newest first).

**Left as they are,** since none has failed: `TestGoodModelGoesToCanariesThenPlantByPlant` has three waves behind one wait (55 to 89 s for the whole test in 48 runs), and
`TestModelThatIsBadInOneLatePlantIsWithdrawnEverywhere` has two (71 s in the one run). A window's end at the worst moment could fail either.
