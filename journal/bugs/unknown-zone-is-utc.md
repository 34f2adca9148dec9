# `trace --from` took local time for UTC if `TZ` was a POSIX rule

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A trace of the last ten minutes exited 0 with no pass.

**Cause.** Go silently uses UTC for a `TZ` that it cannot load.

**Fix.** A time without a zone is then refused, with the remedy, in traces and label files alike.

**Test.** `TestALocalTimeIsRefusedInAZoneThatIsNotKnown`, which failed before.
