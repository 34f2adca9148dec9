# A line that returned during a way back took the version that it had missed, unscored

**Found by** a tester of the fixes, a model, on processes.

**How it showed.** A line was off on v1 while v2 was promoted. It returned while v1 was being rolled out again, in shadow, and at once served v2, which missed all 20 of its master defects.

**Cause.** The agents leave the candidate out of a line's good versions. With v1 gone they took v2 for the line's own, and had nothing to try.

**Fix.** A line that runs the candidate's version in its old place tries the newer good ones against it.

**Test.** `TestAMissedVersionIsTriedWhileTheLinesOwnIsRolledOutAgain`, which failed first.
