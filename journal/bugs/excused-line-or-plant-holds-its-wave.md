# An excused line or plant still held its wave

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line judged 100 parts, died and was excused, and the wave waited for its labels. A plant held a version, rolled it back and was excused as HQ advised, and the wave waited for labels to lift that hold.

**Cause.** The gate let a wave pass only without optional lines, and only while they were in shadow.

**Fix.** An excused line that owes labels gets a hold, and the wave passes. The hold of a plant with no required line delays no wave. If such a plant has rolled the version back, only its own proof of a loss counts.

**Test.** `TestAnExcusedDeadLineIsHeldAndItsWavePasses` and `TestAnExcusedPlantThatHasRolledBackHoldsNoWave`.

**Cost.** That plant's labels no longer add to the fleet's.
