# A test's source that should freeze in mid-stream did not

**Found by.** A model that was mending another area, on a machine with a load of about 200. It saw `TestMovesOnFromABadSource/frozen_in_mid-stream/far` fail once.

**How it showed.** The download from the one bad source ended whole, and never named a trouble.

**Cause.** The test's. Its fault froze each answer at the second write. Across a link the size of a request follows the measured rate, and on a slow machine each asks for part of one chunk, which is one write. So nothing froze, and the product rightly had no trouble to name.

**Fix.** The source now also freezes at once in any request that does not begin at the model's first byte. Every write that froze before still does.

**Test.** With requests forced to 16 KiB, the old test failed with the same message, and the new one passed 3 of 3 runs. Unforced, it passed 20 of 20 with the race detector.

**Cost.** None.
