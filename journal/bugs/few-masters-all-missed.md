# A candidate that missed every master image could serve

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** With 12 master defects, all missed, the outcome was `too_few`.

**Cause.** The doubt rests on one bet, which 14 images cannot take to odds of 1,000.

**Fix.** It is also a doubt if the candidate loses over half of the imported defects and at least eight, net, or all of at least three.

**Test.** `TestReferenceOutcomes`.

**Cost.** By arithmetic, an equal model of recall 0.8 whose misses are independent raises that doubt on 0.4% of the lines with just three masters. One or two masters still decide nothing.
