# A slow first load was thrown away for a name that nobody used

**Found by.** A model that tried the fixes to lines and models, and had written none of them.

**How it showed.** With loads of 65 s, the first verdict came after 190 s.

**Cause.** An earlier fix sent a load that may hang behind every other.

**Fix.** If parts need it, it gives way only to loads that other parts need.

**Test.** A scenario of `TestChangeovers`: "a long first load gives way to no name without parts".

**Cost.** While such a load hangs and its parts keep coming, announcements and candidates wait.
