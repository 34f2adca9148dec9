# A changeover waited for another name's candidate

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A product that loads in 0.2 s had no verdict for 34 s.

**Cause.** The second node had the line's turn for a candidate. The first waited for it, and it yielded to the first's request.

**Fix.** A node that has the turn for a first load passes it to a more urgent one.

**Test.** A scenario of `TestChangeovers`: "a changeover cuts short the first load of a later node".

**Cost.** The candidate's load begins again.
