# A line that could not load its newest good version had no way off a withdrawn one

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** v2 was promoted and failed to load on one line, which stayed on v1. `rollback v1 --to v3` said that the line would serve v2, and no
rollout could begin there.

**Cause.** `--to` took a line to be on its newest good version. Only reports show that it is not.

**Fix.** The leader passes `Tracker.Stuck` along with the command: lines that list or serve the version, have no older one, serve no newer one, and are
known to fail on one. `--to` moves those as it does lines with nothing left. The nodes' rules are unchanged.

**Test.** `rollback_stuck_line.txtar`, which failed first.

**Cost.** It needs a fresh report of the failure. A line that is not heard at that moment is moved by a repeat of the command.

**Tried and dropped.** Using the lines that the answer already warns of, on paper only. They include a line that is still downloading, which would
then get an ungated version for no reason.
