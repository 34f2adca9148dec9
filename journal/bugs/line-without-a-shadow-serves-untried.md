# Lines served a version with no evidence of their own

**Found by.** A model that tested the core, and had written none of it. Another found the idle line in the manual.

**How it showed.** Under the default waves, a blind version passed 56 defects on a line with one two-slot node. By the manual, a line that had been idle for an hour got a version untried too.

**Cause.** Only the lines that the gate listed as untried were held. It never saw a line that had had no shadow, and it exempted idle ones. While a promotion waited for one plant's window, no line was held at all.

**Fix.** Each pass that is not waived holds every line that would serve, and that its own labels have not cleared. That includes each line whose wave, after the first, had no shadow before it. Lines that cannot run a shadow or send no labels are exempt, since nothing could lift their hold.

**Test.** `TestALineThatHadNoShadowIsHeldWhenItsWaveBegins`, `TestALineThatFellIdleWithoutLabelsIsHeld` and `TestAnUntriedLineIsHeldWhileThePromotionWaitsForAnotherPlant`.

**Cost.** In a file's later waves, each line first runs the version in shadow until it has about ten labelled defects.
