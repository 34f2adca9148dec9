# A wave said "about to advance" when its benchmark was ended

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it showed.** A benchmark of 30,000 nodes and 260 weeks had reached only week 2 when it was ended, after 150 s.

**Cause.** None in the product, as far as [a longer run](../leads-on-hq.md#refuted) shows. A week took 23 to 42 s there, after three minutes of enrolment, and all 24 waves passed. A wave is decided twice, around a write, and status has those words in between. That run was on this release's code, and had eight weeks.

**Fix.** None is needed.

**Test.** None, but for the benchmark.
