# The test of a blind split line ran out of time

**Found** by CI, which refused a hand-in for it: `TestBlindLineWithNoSecondOpinionKeepsItsVersion` gave up after two minutes
without a tripwire. CI's excerpt lacked the status, since some 300 lines that said only `kestrel history` had buried it.

**Repeated** in 2 of 20 copies that began about a minute before a multiple of ten minutes, as CI's had, and in none of the 43 that
followed. The runs that passed took 77 to 130 s. Three runs of release 2 took 76 to 99 s, so no fix of this round had slowed it.
In both failures the product was right: wave 2 had taken about 100 s, and the rollout was in wave 4, holding the blind line.

**Cause: the test was wrong.** It put four waves behind one wait of two minutes, and the gate can need more than that.
- In shadow one of the line's two nodes runs the candidate, so the gate gets 20 parts a second.
- Four in ten of the test's parts are defective. `sample` sets a run against at least `minuteOfParts`, so the first parts of a window look
  like one long run and count for little. That is meant: nothing yet tells them from one broken tool.
- Windows end at multiples of ten minutes of the wall clock. One that ends late in the wave makes the gate pay that twice.

The gate's arithmetic alone, with the test's rates (1,000 seeds for the first column and 200 for the second):

| A window ends | Seconds to pass wave 2: median, worst | Seconds to trip: median, worst |
|---|---|---|
| Not at all | 53, 86 | 23, 26 |
| After 20 s | 69, 109 | 35, 39 |
| After 40 s | 74, 121 | 23, 26 |
| After 60 s | 53, 127 | not run |

Waves 1 and 3 add about 10 s.

**Replaced.** The fleet, models, traffic and all that the test asserts are unchanged. Its limit is now in parts, which is what a gate
decides on: 8,000 on the canary line until wave 4, and then 2,400 on the blind line until the trip. **In seconds that is more than before.**
The gate's own pace, which the old limit checked by accident, is now held without a clock by `flood_test.go`, for 24 and 17 places of a window's end.
A wait for the history no longer logs each look.

**Not done.** The gate could set a new window's runs against the line's earlier windows. That would only be faster, and would change its
error rates, which are measured. Passing the first waves by `rollout advance` would have tested less.
