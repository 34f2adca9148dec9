# One line's `--initial` switched off every plant's alarms

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A new line got v2 by `--initial`. In v2's rollout another line passed 1,160 of 1,160 defects, and nothing held it.

**Cause.** A rollout's `SentBack` says that its gate may only cancel, since some line relies on the version. `releases` in the ledger read it as if each line had gone back to the version, and so needed no watch.

**Fix.** A line is unwatched only by its own `Candidate.Back`. `Release.ReliedOn` turns each withdrawal into a hold. Status lists the lines that do go back. After the promotion, one such line spoils only its own plant's waves for HQ's watch.

**Test.** `TestAVersionThatOtherLinesRelyOnIsHeldAndNotWithdrawn`.

**Cost.** Such a rollout can now be held on a false alarm, like any other.
