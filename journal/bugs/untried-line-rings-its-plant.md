# A blind line that had never served held its plant

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** A sound line left the version for 9 s, when a line that still waited for its first labels went blind in shadow.

**Cause.** A line left its plant's pool only by getting an alarm's hold. An untried line gets none, since it is held already, so its losses rang the plant's alarm.

**Fix.** A line whose alarm rings leaves the pool, with or without a new hold. An untried line whose alarm is quiet stays in it.

**Test.** `TestABlindUntriedLineDoesNotRingItsPlantsAlarm`, which told "hold p01, lift p01" without the fix.
