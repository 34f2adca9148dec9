# The waiver of one wave freed the next one's lines from their wait for labels

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** A person waived the canary wave. The next plant served the version at once, and it passed 42 of 42 defects there before its alarm rang.

**Cause.** Lines that had no shadow were held only if the wave before had passed by itself.

**Fix.** They are held either way, and the waiver of their own wave frees them.

**Test.** `TestAWaiverFreesNoLineOfTheNextWave`.

**Cost.** After a waiver, such a wave begins in shadow until it has labels or a waiver of its own.

**Second look.** A model that tried the fix showed that it missed the default waves, whose lines have had a shadow. After a serving wave's waiver, each line of the next wave that still owes labels is now held. `TestTheCanarysWaiverFreesNoLineOfTheNextPlant`.
I had also left the last wave's waiver the lines that joined too late for any wave, and it covered one that was added after it. It now covers none. `TestTheLastWaiverCoversNoLineThatIsInNoWave`.
