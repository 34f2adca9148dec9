# A replica that booted with a wrong clock kept HQ down for an hour

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** It replaced its certificate with one for 2015. The clock was right 5 s later, and the others still refused it.

**Cause.** It looked at its certificate once an hour.

**Fix.** It looks every 5 s. That compares two dates, and writes only when one is due.

**Test.** `TestACertificateFromAWrongClockIsReplacedWhileTheReplicaRuns`.

**Cost.** A replica whose identity folder takes no write logs a due renewal every 5 s.
