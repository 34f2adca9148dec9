# An old job's rollout file sent lines back with no reason

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** v2 went out with two files, and v3 replaced it. The first job ran again, exited 0, and its line left v3 at once.

**Cause.** The guard knew only the file of the version's latest run, and called a version newer only if its run had begun after that one.

**Fix.** Any start that sends a line back to files that have had a rollout, under any name, needs a reason. The answer names those lines.

**Test.** `TestAnOldJobSendsNoLineBackWithoutAReason`, which failed first.

**Cost.** A new file that widens a version to the fleet is refused too if one line has since moved past it, until it has a reason or excepts that
line.

**Second look.** A tester of the fixes, a model, found that the old job passed again if the newer version's first trial had been cancelled, and it had
then shipped with `max_recall_drop: off`. This fix caused that, by ordering versions by their first trials. They are now ordered by when they first
became good. A version that a rollout brought forward also counts as newer than the rest of its line's list, compared or not, which covers state from
release 2. `TestAnOldJobNeedsAReasonAfterACancelledTrial` failed first.
