# A tripwire that went off in shadow was spent for the wave

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** Mates gave second opinions while one node scored references, and tripped the wire. The version then served blind, while status said that the
tripwire stood.

**Cause.** A trip noted once whether the candidate was serving, and a wire trips once in a wave.

**Fix.** A trip of this wave takes effect with the first part that the candidate serves.

**Test.** `TestATripInShadowTakesTheLineOutOfServiceOnceItServes`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** None.
