# Fifteen seconds of work passed for a soak of five minutes

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A line stopped after 15 s, and its wave passed five minutes later.

**Cause.** A line counted as working for `health_max_age` after its last part.

**Fix.** Soak is the time between a line's batches of parts, up to twice the time before, and at most a minute. The code that took silence off the soak is gone.

**Test.** `soak_is_work.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** A line that takes over a minute for ten parts soaks more slowly than the clock.

**Tried and dropped.** Counting from the date of the last parts when a line comes back gave a silent line a minute for nothing, which `silence.txtar` caught.
Counting up to a minute of every gap failed the tester's case: 20 s of work and one break passed a soak of a minute.
