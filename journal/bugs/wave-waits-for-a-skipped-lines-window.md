# A wave waited for the window of a plant that it no longer changed

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A plant's only line in a wave was skipped. Every test had passed, and the wave waited hours for that plant's window.

**Cause.** `State.Opening` asked whether the plant had a line in the rollout, and not in the wave.

**Fix.** It asks about the wave.

**Test.** `TestAWaveDoesNotWaitForTheWindowOfAPlantThatItNoLongerChanges`.

**Cost.** None.
